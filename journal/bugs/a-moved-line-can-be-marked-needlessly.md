# A moved line can be marked needlessly

- Class: promise
- State: partly mended
- Found by: an independent test under `mirror`
- Test: the case `a_correction_beside_a_moved_line_is_marked`, which is expected to fail
- Cases: `a_correction_beside_a_moved_line_is_marked`

**How it shows.** Apart, one moves a line, and another corrects the line above its old place. The merge is right, but both places show a conflict. [No choice changes the text](a-moved-line-has-a-false-side.md), and **Keep** ends each.

**Cause.** Once the mover has mended the corrector's seal, that covers the line's old place just as a delete of it would (`seals/moves.rs`). To exempt mended seals would unmark some real deletes.

The case needs `mirror`. The same two changes as plain edits through the API raised nothing.

**Fix.** The mover now looks for such a delete [before it mends](a-moved-line-undid-a-delete-beside-another.md), and passes over the seals that it has mended itself. Of 1,600 random crossings of deleted and moved lines, 838 then had no conflict, against 775 without this.

**What is left.** A seal that a third peer has mended can still pass for a delete of the line.
