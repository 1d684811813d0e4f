# A leader that was run with `--clock-scale` removed a member long before the policy's time

- Class: promise
- State: open
- Found by: the audits of 0d7b917, as a suspicion
- Cases: none
- Test: `known_issue_a_member_of_a_real_fleet_can_be_run_with_fast_timers` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** Among five real peers, a leader at twenty times the speed removed a stopped one after 61 s, under a policy of 20 minutes. That one returned, and caught up.

**Cause.** The fleet's age goes by its leader's timers, and nothing tells a real fleet from one for tests. The flag's help says what it does.

**Tried.** No refusal is simple. Tests and rigs mix speeds in one fleet, and change the speed of one folder, so a fleet would have to be founded as one for tests, and all of them changed.
The test shows only that the flag is taken. One that waited for the removal did not see it in two tries, and in one of them the council of mixed speeds did not answer.
