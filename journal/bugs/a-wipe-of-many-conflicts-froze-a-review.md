# Deleting a text with thousands of conflicts stopped its peer for half a minute

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `the_reviews_after_a_wipe_cost_no_more_for_each_conflict_however_many_there_were`

**How it showed.** Two replace-alls had crossed in 10,000 lines. After the text was deleted, that peer answered nothing for 32 s.

**Cause.** For each of its own seals that was gone, a review looked for the place of every rival's.

**Fix.** Those places are found once. Past the review's steps it assumes that a delete may have been undone, which only keeps seals for longer.
