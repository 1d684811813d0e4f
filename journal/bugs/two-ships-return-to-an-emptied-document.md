# A correction was undone when two removed ships returned to an emptied document

- Class: wrong
- State: mended
- Found by: an independent test of documents
- Cases: none
- Test: `the_edits_of_two_ships_stand_in_their_places_in_an_emptied_document_whichever_returns_first` and `a_ship_puts_back_its_corrected_text_after_the_trash_was_emptied` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** One removed ship makes 45 into 60 and deletes a line. Another adds a note. The shore empties the document.
In either order of return, the 45 and the line were back, and the 60 stood at one end. If only the first ship returned, the text was just "60".

**Cause.** A ship took its own deletes for a sign that others had changed the text, so it [put nothing back](../putting-text-back.md). Nor did it claim the characters that it had deleted, so the other ship typed them.
And text that was put back has new ids, so the second ship's edits found no place in it.

**Fix.** The text that is put aside comes with the ids that stranded changes have deleted. They count when it is compared with the emptying, and they are claimed but not typed.
The second ship finds the new ids in the first one's notes. It makes its deletes there, and moves its own new text between its old neighbours.
Those notes also prove the emptying, if somebody has restored the document meanwhile, and so replaced its line.

**Cost.** For the seconds that its claim takes, the second ship's new text stands at one end.
