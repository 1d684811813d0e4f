# One voter that keeps restarting stops cleanup

- Class: hang
- State: open
- Cases: `restarting_voter_stops_cleanup`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** With one voter of five dying every 7 s, no checkpoint came in 8 minutes, and status could not say why.

**Cause.** Each start's fence deposes the leader, and a new one waits 10 s before its first poll.

**Tried.** Nothing yet. A new leader could poll at once, and unseat a voter that keeps restarting.
