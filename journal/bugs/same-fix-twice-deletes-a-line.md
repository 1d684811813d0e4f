# The same fix in a stale editor, or a cherry-pick, deletes a colleague's line

- Class: lost
- State: open
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `known_issue_the_same_fix_in_a_stale_editor_deletes_a_colleagues_line` in `crates/daemon/tests/processes/habits.rs`

**How it shows.** The mirror writes a colleague's "FUEL LEAK". Its user changes a word with `sed`, makes the same change in a vim that was open from before, adds a line, and saves. The colleague's line goes, with no conflict. A cherry-pick onto an older commit does the same. b400a554 has it too.

**Cause.** `surely_had` in `files/versions/reading.rs` takes one equal line that was first typed here for proof that the editor had that whole version.

**Why it is open.** No fix has been tried. That proof is also what lets a later correction of a colleague's line be a plain edit.
