# A garbled number that is put back has lost its conflict

- Class: wrong
- State: mended
- Found by: an independent test of the record
- Cases: none
- Test: `a_garbled_number_that_is_put_back_keeps_its_conflict`

**How it shows.** "6055" is an open conflict. Its document is written off, and a holder puts it back. It then has no conflict, though nobody has settled it.

**Cause.** The seals are written off too, and would name the old ids.

**Fix.** The holder keeps each conflict's sides when the write-off reaches the document or its seals. Whoever types the text publishes a dispute over it in the same commit.
