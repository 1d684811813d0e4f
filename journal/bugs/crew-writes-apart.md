# A crew wrote apart after one of it was removed again

- Class: promise
- State: mended
- Cases: none
- Test: `a_crew_goes_on_syncing_after_one_of_it_is_removed_again` in `rigs/lab/tests/simulated/voyages.rs`

**How it showed.** As `APART` in `fuzz --voyages`: two shipmates in contact, with the council out of reach, showed different texts.

**Cause.** A second removal made a laptop forget that it was away with its mate, whose old copy it then did not take.

**Fix.** Nobody asks who was away with whom any more: [everyone takes an old copy](returned-members-edits-wait-for-the-council.md).
The voyages now hold all who are in contact to one text, whatever their standing, and to delivery while everyone writes on.

**Cost.** None of its own.

One `APART` in some 2,000 seeds is left. An old copy is refreshed only once its document has caught up, so two peers that cleanup has both passed by can differ by what only one's journal had.
To refresh those too is a change of one word, but no script showed the fault, so it was not made.
