# A holder's edits did not follow text that another put back or moved

- Class: wrong
- State: mended
- Found by: an independent test of the record
- Cases: none
- Test: `a_removed_holder_that_cannot_vouch_for_the_text_makes_its_edits_in_anothers`, `the_edits_of_a_ship_that_had_sailed_a_line_earlier_follow_when_another_puts_the_text_back`, `a_shipmates_correction_follows_a_line_that_putting_back_has_moved`

**How it showed.** After a write-off or an emptying, a ship's "60" stood at the top, and its "45" and a line that it had deleted were back. A shipmate's correction of a moved line read "330".

**Cause.** A holder with no proof that the text was lost may not type it, and dropped its own edits with it. And deletes were translated only for the lost text, not for moved text.

**Fix.** Such a holder keeps the ids of its edits until the notes show that another has put the text back, and then makes them there. Deletes follow every note.

**Cost.** If nobody ever puts the text back, those ids stay on its disk. Until it is in contact again, the text reads as the other holder had it.
