# `import` does not mark one line that both sides have added in different places

- Class: promise
- State: open
- Found by: `rigs/import_merges.py`, with [the unmarked sections](real-merges-can-go-unmarked.md)
- Test: `known_issue_one_line_that_both_add_in_different_places_is_unmarked` in `crates/daemon/src/files/merge/tests.rs`

Each copy stands as and where its author wrote it, so nothing is lost or invented. Only meaning says whether one is spare: the same two edits can be a step that two procedures need.
A program could still mark both copies, at the price of a needless conflict for each line that recurs. That is not tried.
