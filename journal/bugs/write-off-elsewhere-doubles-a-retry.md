# After a lost disk, a write-off in another document makes a retry take effect twice

- Class: wrong
- State: mended
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `giving_up.py write_off_elsewhere_doubles_a_retry`, `write_off_elsewhere_repeats_a_delete` and `write_off_elsewhere_lets_a_retry_undo_a_delete`
- Tests: `a_retry_takes_effect_once_after_a_lost_disk_and_a_write_off_in_another_document` and `the_retry_of_a_delete_takes_no_other_text_after_a_lost_disk_and_a_write_off` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** On real peers at 2eaeb763 and at 14b8a757, a member appended a line and lost its disk. Another document was written off. The member was confirmed and showed its line, and saved the retry a second time.
The answer had `maybe_saved_before`, and no loss of kind `doubled` was listed. Without the write-off the retry is known by its stub.

**Cause.** `saved_by_stub` passed over a stub whose ids any write-off has (`is_kept`). Those are the ids of all documents, kept or not.

**Fix.** Such a stub counts while some of its text stands, as [a receipt does](write-off-went-unreported.md).

An edit with no text left looks like one that the write-off took, so its retry still took effect again: a kept delete with no `base` deleted the next six characters too, and `40 l.` was gone.
A stub does not say what was deleted. So since 0535e01c the retry of an edit that deletes anything, and has only such a stub, is refused: `base-too-old` with `maybe_saved_before`.

**Cost.** That retry reads its document. The retry of a deleting edit that the write-off did take is refused too, with all that it inserts: the client must read the document and make it anew.
A kept one is refused, not answered as saved.

**What is left.** An edit that only inserts, and has no text left, still takes effect again, and no `doubled` is listed. On real peers, an append that a colleague had deleted since came back.
The answer has `maybe_saved_before`. No fix for this has been tried. To refuse it as in doubt would also refuse the retry of every insert that the write-off did take.

**Independent reading.** On real peers the case fails without the fix, and holds with it. No retry was answered as saved whose text was lost.
A write-off took two edits and kept a third, all in one document, and each was retried twice: after an empty disk, after a backup, with a replacement among them, and at once after the start.
The two took effect once, and the third got its first ids. Without the fix it was doubled in all four. Not tried: a retry between reading of a write-off and fetching the document again, when the text may still stand.

**Independent reading of the refusal.** On real peers `write_off_elsewhere_repeats_a_delete` fails without it, and holds with it. No new bug was found. After a write-off, once with an empty disk and once with a backup:

- A kept delete was refused, twice and again after a kill. So was a replacement that a colleague had typed over, whose retry had undone the colleague's work before. Neither changed the text.
- A replacement whose text stood, and a delete from before the write-off's ids, got their first ids.
- No first try was refused: 300 deletes, each with a retry, an old id in another document, and an old id with other patches.
- A replacement that the write-off took was refused, where it had taken effect before. That is the cost. With the receipt still there, it took effect once, and the kept edits got their first ids.
- The delete of one character with no `base` has no stub, and took a second character, with and without the refusal. That is [a known limit](../../docs/operating.md#limits-of-disks).

With a lost disk and no write-off, none of these was refused. Not tried: load, several voters, or the same id and patches used again a day later, which by the code is refused while the old stub lasts.

**The rest.** [A known id never runs again](../a-known-id-never-runs-again.md). So the retry of an insert with no text left is now refused as in doubt too.
