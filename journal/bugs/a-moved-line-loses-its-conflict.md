# A garbled line that was moved in one edit, or in part, lost its conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fence
- Cases: none
- Test: `a_line_that_is_moved_keeps_its_conflict_and_so_does_a_restore_across_the_move` and `a_line_that_is_moved_out_of_a_wide_conflict_stays_marked` in `rigs/lab/tests/simulated/conflicts/marks.rs`

**How it showed.** "45 psi" had become "58 psi", under a conflict. One edit deleted that line and inserted it six lines down, or sent the whole text back with the line moved. Every peer then showed "58 psi" with no mark.
The same two patches as two edits kept the mark, but a restore across that move dropped it. So did cutting a part of a wide conflict, and pasting it elsewhere.

**Causes.** `dormant::wake` searched only the notes from before the edit, and not those that the same edit leaves. And a note knew only the whole of a conflict, unless that had a fence.

**Fix.** An edit also looks for its own notes in the text that it inserts (`dormant::follow_moves`). One that cuts whole sentences out of a conflict leaves a note of those, by which they are marked with no wordings.
Less than a sentence still carries no mark elsewhere, as the manual says.
