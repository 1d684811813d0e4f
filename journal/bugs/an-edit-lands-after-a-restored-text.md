# A ship's edit lands at the end of a text that was wiped and restored

- Class: wrong
- State: open
- Found by: an independent test of the page
- Test: `known_issue_a_ships_words_land_at_the_end_of_a_text_that_was_wiped_and_restored`, `a_side_that_knows_only_its_own_line_of_a_restored_manual_is_partial`

**How it shows.** A ship adds words to one line, while the shore wipes the document and restores it. The words stand at the end, and the whole text is one conflict. The ship's side quotes only its line, and cannot be chosen, so the words must be moved by hand. No choice deletes them.

**Cause.** A restore types the text anew, and nothing links the new ids to the old. To find the line by its words [was tried, and overwrote another](../choosing-a-side.md#a-side-that-knows-only-its-line).
