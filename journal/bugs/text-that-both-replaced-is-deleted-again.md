# After a write-off, text that both sides had replaced is deleted again, though both new texts are lost

- Class: lost
- State: mended
- Found by: an independent tester of the last fixes to reports
- Cases: none
- Test: `text_that_both_sides_replaced_stays_if_both_new_texts_are_lost` and `a_replacement_that_outlasts_its_rival_stays_whole` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** On real peers, the shore changed "wind 40 kn" to "wind 45 kn", and a removed ship to "wind 55 kn". Damage took both edits from every base. Then every peer read "wind  kn", which nobody had written.
Both authors had a loss in that document. At 9b56c23, or if only the ship replaces it, "wind 40 kn" is back.

**Cause.** The ship's list and its claim keep the targets that a rival had deleted, but not that the edit also inserted. This is what [the fix for half of a replacement](half-of-a-replacement-was-done-again.md) left.

**Fix.** Both lists have the ids of the new text. The old text is deleted again only if some of that is in the document after the write-off, live or as a marker. The author's pass over its journal at each return is gone.

**Cost.** An entry for each replacement in a claim. If the new text was deleted and purged, the old text stays, as it does after any delete that is written off.
A delete that was an edit of its own is still made anew, though what was typed after it may be lost.

**Independent reading.** On real peers the shore and a removed ship changed the same words in five ways, and a write-off took both sides. A reading was left each time, and no retry took other text. The older program failed at both.
