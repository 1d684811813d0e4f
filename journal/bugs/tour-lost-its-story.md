# The tour described what had not happened

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `its story holds through typing, Restore, double clicks and reloads` in `web/tests/tour.test.ts`

**How it showed.** It counted clicks, and looked for the glider's line letter for letter.

**Fix.** The ship's state decides which step is true. The line is found by any of its words, and each round has a new plan.

**Found by its test.** In 2 of 12 runs the tour went on saying “The markers are about to go”. They had left the documents, but `markers` in a status
counts them until the disk is compacted, which waits for a moment when nobody types. The demo now counts those in the documents.
