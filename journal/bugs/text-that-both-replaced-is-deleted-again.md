# After a write-off, text that both sides had replaced is deleted again, though both new texts are lost

- Class: lost
- State: open
- Found by: an independent tester of the last fixes to reports
- Cases: none
- Test: `known_issue_text_that_both_sides_replaced_is_deleted_again_though_both_new_texts_are_lost` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** On real peers, the shore changed "wind 40 kn" to "wind 45 kn", and a removed ship to "wind 55 kn". Damage took both edits from every base. Then every peer read "wind  kn", which nobody had written.
Both authors had a loss in that document. At 9b56c23, or if only the ship replaces it, "wind 40 kn" is back.

**Cause.** The ship's list and its claim keep the targets that a rival had deleted, but not that the edit also inserted. This is what [the fix for half of a replacement](half-of-a-replacement-was-done-again.md) left.

**Tried.** Nothing: there was no time. Both lists would need the ids of the new text, and a purged base cannot show whether that was lost or deleted.
