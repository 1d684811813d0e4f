# A retry of a saved edit got 503 while its damaged peer joined again

- Class: promise
- State: open
- Found by: the fuzzer
- Cases: none
- Test: `known_issue_a_retry_of_a_saved_edit_is_put_off_while_a_damaged_peer_joins_again` in `rigs/lab/tests/simulated/fuzzer.rs`

**How it showed.** Seed 2879969920, at 9b56c23 and 4dcb0fb. Blobs vanished from a running peer, which then saved an edit and was killed. It started with a nameless document, and joined again. The retry was answered `joining`, and not as saved.

**Cause.** By the trace, the receipt cannot be found while its document has no name. The run ends there, so it does not show whether a later retry takes effect once.

**Tried.** Nothing yet.
