# A crew writes apart after one of it is removed again

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_a_crew_writes_apart_after_one_of_it_is_removed_again` in `rigs/lab/tests/simulated/voyages.rs`

**How it showed.** As `APART` in `fuzz --voyages`: two shipmates in contact, with the council out of reach, show different texts.

**Cause.** A second removal makes a laptop forget that it was away with its mate, whose old copy it then does not take.

**Tried.** No attempt is recorded. The voyages in the tests tolerate it.
