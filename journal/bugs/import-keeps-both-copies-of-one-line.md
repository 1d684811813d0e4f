# `import` does not mark one line that both sides have added in different places

- Class: promise
- State: mended
- Found by: `rigs/import_merges.py`, with [the unmarked sections](real-merges-can-go-unmarked.md)
- Test: `one_line_that_both_add_in_different_places_is_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

Each copy stands as and where its author wrote it, so nothing is lost or invented. Only meaning says whether one is spare: the same two edits can be a step that two procedures need.

**Fix.** It is a conflict if the line has 30 bytes or more, is a third of the shorter addition, and stands nowhere else. Two peers' edits are held to the same measure.
