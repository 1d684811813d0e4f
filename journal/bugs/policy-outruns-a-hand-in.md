# The policy removed a member whose edits were on their way ashore

- Class: promise
- State: mended
- Found by: an independent tester of the fixes to transfers
- Cases: none
- Test: `the_policy_does_not_remove_a_member_whose_edits_are_on_their_way_ashore` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** On real peers, with a policy of three minutes. A ship on 8 kbit/s was in contact for all the six minutes that its 300 edits took to cross, and was removed.
So was the author of one large paste, whose shipmate was the gateway.

**Cause.** A row counts only once a cut has its member's edits. [The answer to the policy](policy-outruns-a-catch-up.md) covered only a change of over 8 KiB that was leaving by the member's own link.

**Fix.** A warned member also answers whenever it has acknowledged more than the table says (`peer/poll.rs`). That needs no knowledge of any link.

**Cost.** A member that is in contact with the leader, and whose edits can never reach a majority of the voters, holds up cleanup until an operator removes it.

**Independent reading.** Only read. A member that answers so is still warned, and named as holding up cleanup. One that falls silent is removed as before. No way was found to answer for ever with a majority of the voters in reach and taking edits.
