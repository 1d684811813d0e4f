# A newcomer whose ticket named only retired laptops was told to check its link

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools, on real peers
- Cases: `newcomer_waits_for_a_retired_host`
- Test: `a_newcomer_whose_ticket_names_only_a_retired_laptop_is_told_to_get_another` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** A lone founder made a ticket for two, and was retired before its second use. The newcomer waited for ever, and `status` said that it
would go on once there was contact with the founder, which was running and in reach.

**Cause.** A retired peer tells a stranger nothing, so a newcomer cannot tell it from one that is off. The advice allowed only for the latter.

**Fix.** The advice names both, and the way out: `join` again with a new ticket. The manual says that a ticket needs one of the members that it names.

**Cost.** None. The old ticket still does not join, and the newcomer does not learn which of the two it is: for that a retired peer would have to give strangers addresses or news.

**Independent reading.** The case holds on real peers. It checks only the advice. The test also follows it.
