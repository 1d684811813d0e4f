# A stranded edit that was written off was called `moved` or `exact`

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 483942536
- Cases: none
- Test: `a_stranded_edit_that_is_written_off_is_absent_though_cleanup_has_passed` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A peer reported an edit as `moved`, though it was never issued again and nobody else had deleted its anchor. In fact the edit was gone, and the peer had named it as lost too.
The script shows the same edit called `exact` on a peer that has never been removed. The checker excuses that, since a report from before a write-off was true when it was made, and it does not know when one was made.

**Cause.** A hole in the author's journal had stranded the edit, and a write-off then gave it up. That checkpoint's cut still has its ids, so the peer took it to be back, and judged it by its anchor.

**Fix.** A stranded edit gets no report if a write-off covers it, and it is named as lost or the fleet's copy has not even a marker of its text.

**Cost.** None.

**What is left.** A sound author is still told `exact`, beside the loss, if cleanup has passed the edit by its return. That is usual for a removed laptop, unless some member is silent.
A missing marker then proves nothing, since the edit may have been kept, deleted and purged. No fix has been tried for that. Edits that never died have [a bug of their own](exact-beside-a-write-offs-loss.md).

**Independent reading.** The fix only leaves out reports, and in each script that it changed the text was named as a loss. It holds for a sound author too, while markers are kept.
Two more gaps were suspected, and did not show: a laptop that had a preview first got no report, and a stranded delete was made anew, so that its `exact` was true. All this was in the simulator.

**The cure.** Such an edit is now [`absent`](../reports-from-receipts.md).
