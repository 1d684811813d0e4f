# `give-up` emptied a document of over 8 MiB, and then could not put its text back

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `give_up_of_a_large_document`
- Test: `a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** The command ended with "the edit is too large". The text was only in `driftline losses`.

**Cause.** It sent all that could be read as one edit.

**Fix.** It appends a megabyte at a time.

**Cost.** None.

**Independent reading.** The case fails on the old program, and holds on this one as it was first written.
