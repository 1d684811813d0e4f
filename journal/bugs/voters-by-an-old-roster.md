# `voters` named another laptop when the operator's roster was old

- Class: wrong
- State: mended
- Found by: an independent tester of the operator's tools, on real peers
- Cases: `voters_go_by_an_old_roster`
- Test: `an_operator_with_an_old_roster_names_the_present_bearer_as_a_voter` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** While an operator was away, `hut` was renamed `field`, and a new laptop joined as `hut`. `voters a b hut` said "Agreed", and named `field`.

**Cause.** As [for a revocation](revocation-by-an-old-roster.md), names were looked up before the peer had heard from the council.

**Fix.** It first has the council decide a motion that changes nothing, unless it was given only keys.

**Cost.** Naming voters takes two decisions, and a misspelt name is refused only after the first.

**Independent reading.** The case holds on real peers. With no quorum, or `--wait 0s`, a request by name is now dropped, and says so. It took no effect later.
