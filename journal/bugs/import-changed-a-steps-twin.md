# `import` changed the twin of a step that repeats in a renumbered list

- Class: wrong
- State: partly mended
- Cases: none
- Test: `a_renumbered_step_is_not_taken_for_its_twin` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** Two steps both read "Shut valve A now", and a colleague put a step first. A change to the second went into the first, in silence.
An independent reader found it: in random lists of 60 steps that repeat, 1,120 of 24,000 were taken for another.

**Cause.** After the renumbering, one step had the very text of its twin, number and all, and equal lines are the best evidence.

**Fix.** If more items are equal without their numbers than with them, the numbers do not count. Now 7 of the 24,000 are paired with another text.

**Cost.** Two more comparisons of the lines, for a text that has a numbered list.

**Tried.** That holds for "3." and "3)". "Step 3:" has the form of "Tank 3:", whose number does say which line it is, so it is still mistaken where
steps repeat: see `known_issue_a_renumbered_step_with_a_label_is_taken_for_its_twin`.
