# A leader that was run with `--clock-scale` removed a member long before the policy's time

- Class: promise
- State: mended
- Found by: the audits of 0d7b917, as a suspicion
- Cases: none
- Test: `a_leader_with_fast_timers_goes_by_real_time_unless_the_fleet_began_with_them` in `crates/protocol/src/council/tests/cleanup.rs`

**How it showed.** Among five real peers, a leader at twenty times the speed removed a stopped one after 61 s, under a policy of 20 minutes. That one returned, and caught up.

**Cause.** The fleet's age went by its leader's timers, and nothing told a real fleet from one for tests.

**Fix.** A fleet is for tests only if its very first leader ran with the flag, which the ledger records. In any other, a peer divides its clock by its scale to count the fleet's age.

**Cost.** A byte in the ledger's settings. Such a leader's other timers are still fast, so on slow links it holds more elections.

**Independent reading.** On real peers, a fleet that was begun in real time ran for 100 s at thirty times the speed, under a policy of 15 minutes. The older program removed the silent member. This one did not, and a ticket for 10 minutes still joined.
