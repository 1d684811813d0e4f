# At rest, two peers each said that one document was still to come from the other

- Class: promise
- State: mended
- Found by: the stories `newcomer` 7 and `no_council` 401642051
- Test: `a_new_link_at_rest_is_not_said_to_owe_a_document`

**How it showed.** For a moment, with equal texts and nothing being typed. It breaks W1, and nothing is lost or late.

**Cause.** By reading, since neither record was kept. `Freshness::behind` counts one document until the neighbour has said how many it owes, and
`Inspector::backlogs` put that into words. The tree makes a new link at rest when a gateway moves to the site that the plan prefers.

**Fix.** The wait for a neighbour's first word has a cause of its own, which is shown only after ten seconds. The two stories were not run again.
