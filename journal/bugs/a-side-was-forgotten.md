# A side left its conflict after a correction by hand, or a dropped folder

- Class: lost
- State: mended
- Found by: an independent test of the page, and one of folders
- Cases: `drop_forgets_a_side_of_a_conflict`
- Test: `a_word_in_conflict_that_is_corrected_by_hand_keeps_both_sides` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Changing "58" to "52" took the side "48" from the panel. And a camp that dropped a folder and added it again never gave its side.

**Cause.** A seal whose own characters are deleted counts as undone. A drop forgot the peer's kept wordings.

**Fix.** An edit inside a word in conflict carries every side on, in a seal of its own. A drop leaves the wordings.

**Cost.** A few words of a dropped folder can stay on that disk for 30 days.

**What is left.** A correction inside a conflict of several words can still take a side, if it deletes all that its author added.
