# A garbled number that is put back has lost its conflict

- Class: wrong
- State: open
- Found by: an independent test of the record
- Cases: none
- Test: `known_issue_a_garbled_number_that_is_put_back_has_lost_its_conflict`

**How it shows.** "6055" is an open conflict. Its document is written off, and a holder puts it back. It then has no conflict, though nobody has settled it.

**Cause.** The seals are written off too, and would name the old ids.

**Why it is open.** No fix has been tried. The holder would have to keep each conflict's sides, and publish a dispute over the new text.
