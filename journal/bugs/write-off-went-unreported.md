# A write-off undid saved edits, and their author was told nothing

- Class: lost
- State: mended
- Found by: an independent tester of the fixes to reports
- Cases: none
- Test: `a_peer_that_is_damaged_too_is_told_that_a_write_off_may_have_cost_its_edits` and `a_ship_is_told_of_the_text_that_a_write_off_has_brought_back` in `rigs/lab/tests/simulated/lost_cut.rs`, and there `a_ship_is_told_that_a_write_off_has_undone_a_delete_that_it_had_in_a_preview`. For retries: `the_retry_of_an_edit_that_was_written_off_is_not_called_saved` and `the_retry_of_an_edit_whose_text_has_outlasted_a_write_off_is_called_saved` in `mending.rs` beside it

**How it showed.** On real peers, the only voter and a ship each had a damaged base, and the document was pieced together from an older copy. The ship's saved edit was gone. The voter listed its own losses,
and the ship none. The simulator then showed a sibling on a sound disk: a saved delete was written off, the text came back, and no loss said so.

**Cause.** A peer that passes a write-off reports the text that it has, and the new base lacks. A damaged base has no text to compare, and a lost delete leaves none.

**Fix.** It also reports the text that is back, as a loss of the new kind `undeleted`. If its copy is damaged, it reports `unknown` for that document, as the leader does.

**Cost.** A kind of loss in the API and on disk. One more pass over each document at a write-off. A damaged peer says `unknown` even if nothing of that document was lost.

**Retries.** Only the leader and [a damaged peer](written-off-edit-was-not-named.md) name their lost edits one by one, so on any other peer a retry of one still answered that it was saved. A base that has been purged cannot show which edits it lacks.
Nor can one that crossed as a delta, if the same stream has anything else in the document. On real peers, a damaged ship's five lost edits, replacements among them, were not named, and each retry was answered "saved".
A retry of an edit that is wrongly named would double it. So the peer does not guess: if it has reported a loss in that document, the write-off's ids have the edit, and none of its text stands, the retry does nothing and is refused,
as `base-too-old` with `maybe_saved_before` (`recall` in `clients/edit.rs`). So is that of an edit which the leader could not place. Those ids are kept with the state of its losses, and outlast a restart and `losses --dismiss`, but not damage to that state.
To go by the write-off's ids alone was simpler, but refused deletes that were known to be kept, in every document.
On real peers a damaged member's lost replacement was answered "saved" at 14b8a757, and is refused now. The cost is the same answer for such an edit that was kept, if it only deleted or its text has been deleted since. A peer that has not heard of the write-off still answers "saved", and reports the loss once it has.
The fuzzer does not draw such a retry: 2,000 seeds from 980939105 passed, and none had one.

**Independent reading.** The tester of the disk fixes found the same silence apart, in the simulator and on real peers. The case `write_off_on_a_damaged_member` is broken at 9b56c233, and holds without its trigger.

**Independent reading.** In the simulator, a ship that had a delete only in a preview was not told when that text came back, since the new base was compared with its older one. It is now compared with the preview.
By reading, that also keeps a second write-off from repeating the first one's report. A removed ship's undelivered delete was not called undone. Damaged real peers said `unknown`. No false `undeleted` was found.

**Independent reading of the retries.** On real peers, a lost append, delete and replacement were each refused by a sound and by a damaged author, also after a kill. With the receipt gone, each took effect once.
An `import` that was stopped before its answer now sends its lost change again, and warns, where 14b8a757 said "no changes" and left it out. Its summary still counts that file as unchanged. `append` was only read: it ends, and hands its input back.
But [a kept delete is refused too](retry-of-a-kept-delete-is-refused.md), [the page could go round for ever](old-draft-is-refused-for-ever.md), and [a stub was not believed](write-off-elsewhere-doubles-a-retry.md).
