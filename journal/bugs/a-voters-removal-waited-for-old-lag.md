# A voter's removal took over half an hour in a fleet that had been slow

- Class: hang
- State: mended
- Found by: seed 3 of `make promises-short` on a busy machine, once [the check waited for undecided orders](../changed-checks/since-1018d544-rest-and-orders.md)
- Test: `a_fleet_that_was_slow_hands_its_seats_over_at_its_present_pace` in `rigs/lab/tests/simulated/proof.rs`

**How it showed.** As `W1/waits-show`. After half an hour of peace on the peers' clocks, the second of two orders to remove voters was still undecided.

**Cause.** A new leader moves no seat until rival orders have had time to reach it, which is three times the lag. Lag is remembered for hours, and each newly seated voter brings an election.
The real run's record has no lag, but the simulator gave the same picture: three waits of 770 s for one order.

**Fix.** Once an order that expels a voter has reached the leader, the wait is at most three times what that took, and the usual five seconds. The test's two orders are decided after 243 s, against about 2,465 s. With no lag nothing changes.

**Cost.** A rival order from a far slower peer can come after a seat has moved, and move it back. That costs time, and no safety rests on the wait.
