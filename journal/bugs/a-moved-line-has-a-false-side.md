# A moved line has a false side that deletes it

- Class: lost
- State: mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `one_who_corrects_beside_a_moved_line_has_no_whole_side_that_deletes_it` and `no_choice_doubles_or_deletes_a_line_that_was_moved_from_under_an_imported_one`

**How it showed.** Two mirrors are apart for ten seconds. One moves a line, and the other corrects the line above its old place. The moved line is then a conflict, in which the corrector has a whole, empty side. Choosing that deleted the line.
It came with [the marking of moved lines](a-moved-line-undid-a-delete.md).

**Cause.** The mover took any rival seal that covers the line's old place for a delete of it (`seals/moves.rs`).

**Fix.** That side is whole only if the rival's seal begins at the same neighbour, adds nothing, and leaves the other neighbour standing. Any other is partial, and cannot be chosen.

**Cost.** One who has really deleted the line, and has changed a line beside it too, can have a partial side.

**A second fix.** The corrected line had a conflict too, in which one side undid the correction and the other doubled the moved line. [A choice now leaves the sentences that its author did not change](../choosing-a-side.md), so both leave the text as it is.

**A third fix.** Under `mirror`, with both authors late, the corrector's side still doubled the line. A whole line that is gone, that shows no change by the chosen side, and of which no rival has a version, now never comes back by a choice.

[The needless conflict still shows](a-moved-line-can-be-marked-needlessly.md).
