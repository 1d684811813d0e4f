# A second holder that wrote on through its return scrambled its log

- Class: wrong
- State: mended
- Found by: an independent test of the record
- Cases: none
- Test: `a_second_holder_that_writes_on_through_its_return_keeps_its_entries_in_order`

**How it showed.** After a write-off the log read "26 27 28 Head. 0 1 … 25 29".

**Cause.** A later holder moves its stranded text to where another has put the rest. It moved only what it had typed when the new base came.

**Fix.** It takes in all that is typed on the old copy, until that goes.

**Cost.** A walk over the document for each edit meanwhile.
