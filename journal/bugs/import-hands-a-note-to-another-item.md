# `import` gives a note to the item that has taken its own item's place, with no warning

- Class: wrong
- State: mended
- Found by: an independent tester of the last fixes
- Cases: `import_hands_a_note_to_the_item_in_its_place`, `import_hands_a_note_to_an_item_that_swapped_with_its_own`
- Test: `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** One side added an indented "DO NOT USE" under "- Boat". The other replaced that line with "- Crane", or swapped two items of a list with empty lines. The note stood under the other item, and nothing was named.

**Cause.** By reading: the new line is taken for the old one, changed. So `strays` finds the same line above the note.

**Fix.** An added or changed line is named if the other side has reworded an item above it, at any depth, other than by a tick, a new number in the list, or a remark after a comma or the like. The text is as before: nothing tells a new name from a new item.
It is older than [the warning for notes](import-leaves-a-note-whose-item-is-gone.md) of 84d0ca1e.

**Cost.** More warnings, as for a note under an item whose spelling was corrected. No text changes.

**Independent reading.** On a real peer, a note under a replaced item is named, also in Chinese. [A figure alone was not](import-heeds-only-the-nearest-heading.md), which is mended.
