# After a write-off, a ship deleted again what it had replaced, though the new text was lost

- Class: lost
- State: mended
- Found by: an independent tester of the fixes to reports
- Cases: none
- Test: `half_of_a_replacement_is_not_done_again_after_a_write_off` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** On real peers, a removed ship changed "wind 40 kn" to "wind 55 kn" and came home. Damage took that edit from every base, and the document was pieced together from an older copy. Then every peer read "wind  kn".

**Cause.** [The fix for a delete that is lost with its rival](delete-is-lost-with-its-rival.md) kept all the targets of each change that came home, also of one that inserts. A purged base cannot show that the edit is lost, so it was not named and left to its retry either.

**Fix.** Of a change that also inserts, the author keeps only the targets that its new version leaves to a rival.

**Cost.** One pass over the journal at each return. If the rival and the new version are both lost, what both had deleted is deleted again, and the rest of the edit is not.

**Independent reading.** On real peers the old text came back whole where only the ship had replaced it. Where [both sides had](text-that-both-replaced-is-deleted-again.md), no reading was left. The fix for that has taken the place of this one.
