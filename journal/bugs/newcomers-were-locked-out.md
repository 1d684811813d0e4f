# Newcomers were locked out of text that they held

- Class: hang
- State: mended
- Found by: an independent test of the core
- Test: `two_newcomers_that_are_cut_off_together_go_on_with_what_has_come`, `a_newcomer_that_lacks_only_markers_lists_and_writes_like_any_member`, `markers_on_their_way_count_as_catching_up_for_the_whole_crew` in `rigs/lab/tests/simulated/proof.rs`

**How it showed.** Two newcomers that were cut off refused every read. One that lacked only markers could not list or export, and its edits were stranded. Markers on their way passed for a stall, and for silence.

**Cause.** A joining neighbour always owes something. And no message said "you have all but these markers".

**Mended.** A neighbour that is stuck counts as none. A sender says when only markers are left, which raises the other documents' level, and whether those are moving.

**Cost.** One small message for each checkpoint during a preview. The level is not saved, so edits after a restart at sea can still be stranded.
