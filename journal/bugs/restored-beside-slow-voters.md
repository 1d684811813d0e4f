# The council was restored beside four living voters

- Class: wrong
- State: mended
- Found by: the check from outside, on a starved machine
- Test: `slow_voters_that_wait_for_a_paused_leader_are_not_given_up` in `rigs/lab/tests/simulated/proof.rs`

**How it showed.** After stalls, with only the leader paused, `restore-council` was accepted in 100 s, and could fork the fleet.

**Cause.** Listening took nine rounds of 10 s, while voters give a silent leader three times their lag.

**Mended.** A voter that may vote and has a quorum spaces its answers by twice its lag. `status` says how many rounds are left. Having it stay silent was rejected: a stuck leader could then never be replaced.

**Cost.** Among the slowest peers, listening can take over half an hour.
