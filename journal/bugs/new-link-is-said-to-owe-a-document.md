# At rest, two peers each said that one document was still to come from the other

- Class: promise
- State: open
- Found by: the stories `newcomer` 7 and `no_council` 401642051
- Test: none

**How it showed.** For a moment, with equal texts and nothing being typed. It breaks W1, and nothing is lost or late.

**Cause.** By reading only, since neither record was kept. `Freshness::behind` counts one document until the neighbour has said how many it owes, and
`Inspector::backlogs` puts that into words. Both ends of a new link are in that state at once, and nothing else gives exactly one in each direction.
The tree makes a new link at rest when a gateway moves to the site that the plan prefers, a minute after a change. That wait has no grace, so one look during its first round trip shows it.

**A fix** would give the wait for a neighbour's first word a cause of its own.
