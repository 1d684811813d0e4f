# `import` gives a note to the item that has taken its own item's place, with no warning

- Class: wrong
- State: open
- Found by: an independent tester of the last fixes
- Cases: `import_hands_a_note_to_the_item_in_its_place`, `import_hands_a_note_to_an_item_that_swapped_with_its_own`
- Test: `import_hands_a_note_to_the_item_in_its_place` in `rigs/cases/sections.py`

**How it showed.** One side added an indented "DO NOT USE" under "- Boat". The other replaced that line with "- Crane", or swapped two items of a list with empty lines. The note stood under the other item, and nothing was named.

**Cause.** By reading: the new line is taken for the old one, changed. So `strays` finds the same line above the note.

**Fix.** None yet. It is older than [the warning for notes](import-leaves-a-note-whose-item-is-gone.md) of 84d0ca1e.
