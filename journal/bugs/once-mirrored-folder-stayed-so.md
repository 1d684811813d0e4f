# A folder that was once mirrored made conflicts of plain imports for ever

- Class: promise
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_folder_that_is_no_longer_mirrored_is_a_plain_export` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** With no mirror running: `export`, a correction of a colleague's line, `import`. Both lines stood, as a conflict.

**Cause.** Nothing cleared a base's `is_mirrored`.

**Fix.** A mirror holds a lock among the bases. An `export` that finds none clears the mark, and the next drops the versions. In between, a correction is plain, but a save that only lacks what the mirror wrote still deletes nothing.

**Tried.** To count the first export as proof of all let the same fix in a stale editor delete a line: `one_export_after_a_mirror_lets_no_stale_save_delete_a_colleagues_line`. An independent tester found that.
