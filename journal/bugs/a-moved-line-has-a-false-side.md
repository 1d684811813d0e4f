# A moved line has a false side that deletes it

- Class: lost
- State: partly mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `one_who_corrects_beside_a_moved_line_has_no_whole_side_that_deletes_it`

**How it showed.** Two mirrors are apart for ten seconds. One moves a line, and the other corrects the line above its old place. The moved line is then a conflict, in which the corrector has a whole, empty side. Choosing that deleted the line.
It came with [the marking of moved lines](a-moved-line-undid-a-delete.md).

**Cause.** The mover took any rival seal that covers the line's old place for a delete of it (`seals/moves.rs`).

**Fix.** That side is whole only if the rival's seal begins at the same neighbour, adds nothing, and leaves the other neighbour standing. Any other is partial, and cannot be chosen.

**Cost.** One who has really deleted the line, and has changed a line beside it too, can have a partial side.

**What is left.** The needless conflict still shows. Under `mirror` the corrected line has one too, whose cause is not traced, and no whole side of it has both changes. Before moved lines were marked, that case had no conflict.
