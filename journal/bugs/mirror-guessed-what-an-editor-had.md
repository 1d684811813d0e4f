# Under `mirror`, a stale save deleted a colleague's lines

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_stale_buffer_deletes_nothing_of_a_new_document_that_has_taken_its_name` in `crates/daemon/tests/processes/editors.rs`

**Cause.** One long line counted as proof that an editor had all earlier updates, and several steps cleared the record of those.

**Fix.** A base keeps its path's versions, and what is in doubt stays under a conflict. See [the decision](../mirror.md), which has the cost. The steps that first showed it no longer do.
