# A member that had been in contact for under five seconds was shown as never heard

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none (`a_sleep_is_not_taken_for_contact` of `make test-networks`)
- Test: `the_briefest_contact_is_remembered` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** A ship joined, and slept at once behind a dead link. On waking it had no last contact with the shore, in 40 runs of 40.

**Cause.** Contact was noted every five seconds. The note on waking used to make up for that, but since [a dead link's life is bounded](dead-link-passes-for-alive.md)
the link has stalled by then.

**Fix.** Contact is also noted whenever it changes, and a neighbour that has no note yet gets one from its link.

**Cost.** One comparison of two sets of peers in each turn.

**Independent reading.** Read the change, and found nothing.
