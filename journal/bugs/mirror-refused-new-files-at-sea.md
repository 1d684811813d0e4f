# After a start at sea, no new file became a document

- Class: promise
- State: mended
- Found by: an independent test of everyday habits
- Cases: none
- Test: `a_new_file_becomes_a_document_after_a_start_at_sea` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** `mirror` refused the file, and advised an option that it does not have.

**Cause.** A file with no base might be a copy of a document that the peer has yet to get.

**Fix.** A file that appears in a folder which has bases is new work. If another site has begun that document too, both texts stay.
