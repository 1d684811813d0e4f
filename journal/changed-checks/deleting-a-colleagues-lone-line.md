# To delete a colleague's lone line is a conflict

`a_colleagues_line_that_one_has_saved_can_be_corrected` in `crates/daemon/src/files/versions/tests.rs` demanded a plain delete of a colleague's line that an earlier save had.
[A cherry-pick saves the same bytes](../bugs/same-fix-twice-deletes-a-line.md). The same input must now keep the line, as a conflict, and a new case demands that a correction is plain.
