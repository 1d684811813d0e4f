# An emptied document was not handed back to a ship that had typed straight on

- Class: lost
- State: mended
- Found by: reading, while putting text back was mended
- Cases: none
- Test: `so_does_one_that_wrote_it_and_typed_straight_on_at_sea` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** A ship types in a document, loses its link, and types on. It is removed, and the document is emptied. When it returned, only the later typing was left, and there was no loss report.

**Cause.** The text that the fleet had was worked out with `spans_not_in`, which keeps a run whole if any of it counts. So the stranded end of the run passed for the fleet's, and since that still stood, no emptying seemed to have happened.

**Fix.** It uses `without`.

**Cost.** None.
