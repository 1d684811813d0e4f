# With no council in reach, a returned peer can fail to show others' edits

- Class: hang
- State: open
- Cases: `last_edit_never_shows`, `busy_document_hides_the_others`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** The last edit to a document of 3 MB never showed. Beside a large, busy, open document, an edit to another did not show for ten minutes.

**Cause.** `recovery/refresh.rs` passes over a large copy that was refreshed lately, and sets no time to try again. It takes watched documents first, and one of them can fill each step.

**Tried.** Nothing yet. It could return the time at which a copy is due, and take turns by age.
