# After a lost disk, a write-off in another document makes a retry take effect twice

- Class: wrong
- State: partly mended
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `giving_up.py write_off_elsewhere_doubles_a_retry`. Expected to fail: `write_off_elsewhere_repeats_a_delete` and `write_off_elsewhere_lets_a_retry_undo_a_delete`
- Test: `a_retry_takes_effect_once_after_a_lost_disk_and_a_write_off_in_another_document` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** On real peers at 2eaeb763 and at 14b8a757, a member appended a line and lost its disk. Another document was written off. The member was confirmed and showed its line, and saved the retry a second time.
The answer had `maybe_saved_before`, and no loss of kind `doubled` was listed. Without the write-off the retry is known by its stub.

**Cause.** `saved_by_stub` passed over a stub whose ids any write-off has (`is_kept`). Those are the ids of all documents, kept or not.

**Fix.** Such a stub counts while some of its text stands, as [a receipt does](write-off-went-unreported.md).

**Cost.** That retry reads its document.

**What is left.** An edit with no text left looks like one that the write-off took, so its retry takes effect again, and no `doubled` is listed. On real peers, with and without the fix:

- A kept delete with no `base` deleted the next six characters too: `40 l.` was gone.
- An append that a colleague had deleted since came back.

The answer has `maybe_saved_before`. No fix for these has been tried. To refuse them as in doubt would also refuse the retry of every edit that the write-off did take.

**Independent reading.** On real peers the case fails without the fix, and holds with it. No retry was answered as saved whose text was lost.
A write-off took two edits and kept a third, all in one document, and each was retried twice: after an empty disk, after a backup, with a replacement among them, and at once after the start.
The two took effect once, and the third got its first ids. Without the fix it was doubled in all four. Not tried: a retry between reading of a write-off and fetching the document again, when the text may still stand.
