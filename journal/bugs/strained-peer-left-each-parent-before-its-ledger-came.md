# A removed peer left each parent before its ledger had come, for good

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 9140156 at dc5297b0
- Cases: none
- Test: `a_parent_that_owes_a_roster_is_not_left_for_the_plan_of_the_old_one` in `crates/protocol/src/network/overlay/offers.rs`

**How it showed.** On links of 2 kbit/s, two peers were still apart from the other six after two hours in full contact. One of them took a new parent every five seconds.

**Cause.** Both had been removed without hearing of it, while their fleet was strained. In a strained fleet a peer does not wait for a transfer if its parent is not the planned one.
Their plan was of the old roster, and only the ledger could end that. It took longer than five seconds, and began again with each parent.

**Fix.** The plan counts only if the parent's roster is no newer. The seed's history first differs at just such a move, and then comes to rest.

Seed 1710001406 of the plain storms failed at dc5297b0 in the same way, with 214 new parents, and passes too.

**Cost.** A member that has missed an epoch stays with that parent for as long as it would in a fleet that is not strained.
