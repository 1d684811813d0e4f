# One voter that kept restarting stopped cleanup

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `restarting_voter_stops_cleanup`
- Test: `markers_go_while_one_voter_keeps_restarting` in `rigs/lab/tests/simulated/elections.rs`

**How it showed.** With one voter of five dying every 7 s, no checkpoint came in 8 minutes, and status could not say why.

**Cause.** Each start's fence deposes the leader. Between sites an election alone takes about as long, and a new leader waits 10 s before its first poll.

**Fix.** After three starts that each followed the last within a minute, the others do not answer a voter's request for a fence until it has run for a minute, as long as they
make a majority without it (`council/presence.rs`). An answer may always be lost, so safety does not depend on this. Nor does that voter hold up the seating of a steadier member.
`council/tests/habits.rs` has lives of 5 to 70 s, the change of seat, and a council that needs the voter.

**Cost.** Such a voter is of no use to the council for a minute after its last start.

**Independent reading.** Read: a withheld answer is a lost one, and no row depends on it. On real peers, one voter of five was killed 30 times, each within 15 s, and its folder put back at every seventh,
while a member was silent. Then another was. Checkpoints went on, no marker went early, and all went once that member was back.
