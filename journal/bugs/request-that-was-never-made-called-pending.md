# `policy` said that the council might still agree to what it had never asked for

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_request_that_was_never_put_to_the_council_is_not_said_to_be_pending` in `crates/daemon/tests/processes/mistakes.rs`

**How it showed.** With the voters out of reach, `policy --never-remove` said that the council "may still agree". Contact came back, and removal stayed on.

**Cause.** It was [the question before the request](policy-completed-from-an-old-ledger.md) that had no answer. A removal by name asks the same one.

**Fix.** When that wait runs out, the answer says that nothing is changed.

**Cost.** None.
