# An operator's own large claim lets it restore a council that lives

- Class: wrong
- State: open
- Found by: an independent tester of the council's later fixes
- Cases: `known.py large_claim_hides_a_living_council`
- Test: that case, which `rigs/cases/open.txt` expects to fail

**How it showed.** On real peers, a removed operator came back at 3 kbit/s with 80,000 deletes, of which a random half found nothing left. While it was `rejoining`, with three sound and idle voters in contact,
`restore-council` was accepted after about 100 s, and the fleet forked. With 20 deletes it was refused. It is older than the listening: 9b56c233 does the same.

**Cause.** By reading: the request travels in one batch with the claim, or behind it, and that takes more than 90 s to cross. An idle council has no news meanwhile, and [only news](council-restored-while-it-lived.md) puts a restoration off.

**Tried.** By reasoning only. Refusing while a peer rejoins beside a quorum would also refuse the removed operator whose quorum cannot decide, who needs it. A voter could instead say, in its answer to
the listener, that it has a working leader, and rounds could stop counting while the listener's own batch is crossing. Both change the protocol, and there was no time left to test that.
