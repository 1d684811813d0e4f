# The advice for a fork could leave a fleet with no operator

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `fork_advice_leaves_no_operator`
- Test: `the_advice_for_a_fork_keeps_an_operator` in `crates/daemon/src/http/waits.rs`

**How it showed.** The only operator restored a council that was alive. Status and the manual said to keep the larger side, which could never retire, invite or revoke again.

**Cause.** The advice asked for a council, which an operator can restore, and not for an operator, which nothing can.

**Fix.** Keep a side that has an operator, and restore the council there if need be.

**Cost.** None.

**Independent reading.** The test fails with the old advice, and the case holds.
