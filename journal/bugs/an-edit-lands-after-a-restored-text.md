# A ship's edit lands at the end of a text that was wiped and restored

- Class: promise
- State: partly mended
- Found by: an independent test of the page
- Test: `a_change_to_one_line_of_a_manual_that_was_wiped_and_restored_can_be_chosen`, `a_change_finds_its_line_by_the_word_that_it_was_typed_against`, `a_change_that_fits_several_lines_of_a_restored_text_cannot_be_chosen` and `a side that fits one line of a manual that was pasted anew puts its change there`

**How it shows.** A ship adds words to one line, while the shore wipes the document and restores it. The words stand at the end, and the whole text is one conflict. The ship's side quotes only its line. It could not be chosen, so the words had to be moved by hand.

**Cause.** A restore types the text anew, and nothing links the new ids to the old.

**Fix.** To choose the ship's side [puts its change on its line](../choosing-a-side.md#a-side-that-knows-only-its-line), if the words around it stand in just one place.

**What is left.** Until someone chooses, the words stand at the end. If they fit several lines or none, or there are three sides, they must still be moved by hand. No choice deletes them.
