# With a cut full of holes, catching up stops the sender

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `half_a_backlog_makes_catching_up_quadratic`
- Test: `a_fingerprint_of_a_version_full_of_holes_is_not_quadratic` in `crates/text/src/outline.rs`

**How it showed.** For a log of 200,000 lines the shore saved nothing for 40 s.

**Cause.** `crates/text/src/outline.rs` goes through all of a stream's ranges for every piece, and that is no background job.

**Fix.** It searches for the first range, and stops at the piece's end.

**Cost.** None.

**Independent reading.** Read, and its case run again. Nothing was found.
