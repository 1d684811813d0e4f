# After a lost disk, the retry of a rename moved another document

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `the_retry_of_a_rename_moves_no_other_document_after_a_lost_disk` in `crates/daemon/tests/processes/names.rs`

**How it showed.** On real peers, `log` was renamed under an `id`, and a new `log` was begun. The peer lost its disk and caught up. The retry then renamed the new `log`, with no warning.

**Cause.** A rename was saved with a base of the peer's own choosing. So it left no stub, and was tied to no run of its first try.

**Fix.** A rename or restoration with an `id` leaves a stub, like any bare edit. An old disk that is in contact waits for the names, and so for their stubs, before it changes them.
