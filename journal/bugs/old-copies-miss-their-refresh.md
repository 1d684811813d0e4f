# With no council in reach, a returned peer can fail to show others' edits

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `last_edit_never_shows`, `busy_document_hides_the_others`
- Test: `a_large_old_copy_shows_the_last_edit_of_a_burst`, `a_busy_open_document_does_not_keep_another_old_copy_from_its_refresh` in `crates/protocol/src/peer/tests/replica.rs`

**How it showed.** The last edit to a document of 3 MB never showed. Beside a large, busy, open document, an edit to another did not show for ten minutes.

**Cause.** `recovery/refresh.rs` passes over a large copy that was refreshed lately, and sets no time to try again. It takes watched documents first, and one of them can fill each step.

**Fix.** It looks again for as long as any copy is outdated. Watched documents and the others each have a step's worth, and take turns by age.

**Cost.** A step may do twice the work. Sending old copies to shipmates has a like order, which is not changed.
