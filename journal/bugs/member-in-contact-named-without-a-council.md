# With no council, status said that a member in contact held up cleanup

- Class: promise
- State: mended
- Found by: `make test` on an overloaded machine
- Test: `a_member_that_is_back_is_not_named_for_want_of_a_council` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** `a_silent_voter_is_named_even_when_the_council_waits_for_it` failed in 5 of some 200 runs. A peer named itself beside the absent voter, and said what removing it would free.

**Cause.** The ledger's table was from before that peer's last acknowledgement, and there was no council to write another.

**Fix.** While the council waits for an absent voter, no member in contact is named.

**Cost.** One that is truly behind is named only once there is a council.

**Independent reading.** Reading found no fault beyond that cost. On real peers with no council, absent members were still named.
