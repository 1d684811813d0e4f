# A removal was made twice, and a revocation was dropped, by the file that keeps orders

- Class: wrong
- State: mended
- Found by: two independent testers
- Cases: none
- Test: `a_removal_whose_answer_a_restart_has_taken_is_not_done_again` and `a_revocation_outlasts_the_removal_of_its_operator` in `crates/daemon/tests/processes/orders.rs`

**How it showed.** An operator's link dropped just as the council agreed to a removal. The ship returned. The operator's peer restarted, asked again, and removed it a second time (M3).
And an order to revoke was closed as refused, because its operator had been removed while at sea, seconds before that one returned.

**Cause.** An order that was taken up again became a new motion, with nothing to tell it from the first. Any refusal counted as a decision.

**Fix.** An order records the epoch in which it was accepted. A later try first has an empty motion decided, and then leaves out each peer that the history shows it to have removed. At first any one of them ended the whole order, and a tester lost a removal to that. "Not a member" ends an order only if its request hears that, or the peer is out for good.

**Cost.** One more entry in the ledger for an order by key that is tried again.
