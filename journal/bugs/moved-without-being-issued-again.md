# A stranded edit that was written off was called `moved` or `exact`

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 483942536
- Cases: none
- Test: `a_stranded_edit_that_is_written_off_is_a_loss_and_has_no_report` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A peer reported an edit as `moved`, though it was never issued again and nobody else had deleted its anchor. In fact the edit was gone, and the peer had named it as lost too.
The script shows the same edit called `exact` on a peer that has never been removed. The checker excuses that, since a report from before a write-off was true when it was made, and it does not know when one was made.

**Cause.** A hole in the author's journal had stranded the edit, and a write-off then gave it up. That checkpoint's cut still has its ids, so the peer took it to be back, and judged it by its anchor.

**Fix.** A stranded edit gets no report if a write-off covers it, and it is named as lost or the fleet's copy has not even a marker of its text.

**Cost.** None. A report that was made before the write-off stands, beside the loss. So can one that is made on a preview, or of a delete that is not named as lost, since nothing there says that the edit was not kept.
