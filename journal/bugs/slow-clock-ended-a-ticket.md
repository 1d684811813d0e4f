# A ticket that was made under a slow clock died when the clock was set right

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_ticket_outlives_the_setting_of_a_slow_leaders_clock` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** The leader's clock was 30 days behind. An operator was told that a ticket was good for a week, and it was refused seconds after the clock was set.

**Cause.** The council dated the ticket by the leader's clock, and the answer by the operator's.

**Fix.** The motion carries the operator's time, and the later of the two counts.

**Cost.** The motion's format changes. If the operator's clock is ahead, only the fleet's age ends the ticket on time.

**Independent reading.** The tester's story held on real peers. By reading, the limit in the fleet's age does not depend on the operator's clock. Nothing was found.
