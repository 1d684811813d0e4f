# Each start and each return stays in every peer's memory for good

- Class: promise
- State: open
- Found by: runs of an old fleet in the simulator
- Cases: none
- Test: `known_issue_starts_that_have_left_no_text_take_no_memory` in `rigs/lab/tests/simulated/age.rs`, which is expected to fail

**Cause.** A cut names every stream that has ever written, at [about 10 bytes each](../old-streams.md), and the ledger keeps every epoch and claim. A removed peer may return at any time, and is judged by those.

**Left to try.** Keep old streams and claims on disk only. Nothing has been tried.
