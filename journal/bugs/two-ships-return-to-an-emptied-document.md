# A correction is undone when two removed ships return to an emptied document

- Class: wrong
- State: partly mended
- Found by: an independent test of documents
- Test: `a_ship_puts_back_its_corrected_text_after_the_trash_was_emptied`, `the_deletions_of_the_first_ship_to_return_to_an_emptied_document_stand` and `known_issue_the_deletions_of_the_second_ship_to_return_to_an_emptied_document_are_undone` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** One removed ship makes 45 into 60 and deletes a line. Another adds a note. The shore empties the document.
In either order of return, the 45 and the line were back, and the 60 stood at one end. If only the first ship returned, the text was just "60".

**Cause.** A ship took its own deletes for a sign that others had changed the text, so it [put nothing back](../putting-text-back.md). Nor did it claim the characters that it had deleted, so the other ship typed them.

**Fix.** The text that is put aside comes with the ids that stranded changes have deleted. They count when it is compared with the emptying, and they are claimed but not typed.

**Cost.** One more read of a document's stranded changes when its text is put aside.

**What is left.** Text that was put back has new ids, so the second ship's edits find no place in it. Its deletes do nothing, and its new text stands at one end.
Each ship reports its own text as a loss. A cure needs a map from the old ids to the new that every peer knows. None has been tried.
