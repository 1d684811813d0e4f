# An imported line lost its spaces and its end, if a colleague deleted the line that it replaced

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `a_new_line_in_the_place_of_one_that_a_colleague_deleted_stays_whole` in `crates/daemon/tests/processes/files.rs`

**How it showed.** Both struck a job from a list while apart, and the file had another in its place. Everyone then read "Order240ldrumsCheck radio".

**Cause.** A lone old line is paired with a lone new one, and the diff kept its spaces and its end.

**Fix.** A line that has no word of the old one is typed anew, with its end. One that keeps a word counts as changed, and merges with a late delete as typing does.

**Cost.** A late edit within the old line stands beside the new one.

**Independent reading.** Seven imports on real peers, each with a colleague's edit still on its way. [A corrected item lost its tick, and a numbered line its spaces](import-retyped-a-corrected-item.md); both are mended. What a colleague adds to a line that is typed anew is kept, but can run into the next line, as when a line is deleted on the page. A line has only one end: if that were kept, the late delete would take it.
