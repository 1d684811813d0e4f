# The same fix in a stale editor, or a cherry-pick, deleted a colleague's line

- Class: lost
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `the_same_fix_in_a_stale_editor_deletes_no_colleagues_line` in `crates/daemon/tests/processes/habits.rs`, and `a_change_that_is_repeated_on_an_older_text_undoes_nothing_of_a_colleagues` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** The mirror writes a colleague's "FUEL LEAK". Its user changes a word with `sed`, makes the same change in a vim that was open from before, adds a line, and saves. The colleague's line goes, with no conflict. A cherry-pick onto an older commit does the same. b400a554 has it too.

**Cause.** One equal line that was first typed here passed for proof that the editor had that whole version. It also let a colleague's correction or delete be undone in silence.

**Fix.** A line that no editor here has typed goes only if the save also has [a trace of it](../mirror.md). A line that a colleague has deleted, and that is back in its very place, is always a conflict.

**Cost.** To delete a line that a colleague added by itself is a conflict, however old it is, unless a later line of theirs is its neighbour.
