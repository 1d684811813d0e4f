# `import` leaves a note under another item if its own has been moved or dropped

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `import_leaves_a_note_whose_item_is_gone`
- Test: `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** The file added an indented "DO NOT USE" under "- Boat", which a colleague had moved or deleted. It stood under "- Mast", with no warning. So it does under a colleague's new item in a list with empty lines between the items.

**Cause.** `strays` knows headings and paragraphs, but no items. `joins_after` looks at indentation only if no empty line comes before the note. It is older than d38f0d39.

**Fix.** `strays` also names an indented addition that has come to stand under another item. It is not moved: that was not tried.

**Cost.** More warnings. No text changes. A line with no letters is taken for padded figures, and is not named.

**Independent test.** Of 250 random merges of lists on a real peer, none lost the note, and each whose item was dropped or moved alone was right or named. It was not named [if another item takes that place](import-hands-a-note-to-another-item.md), or if only the item's first line goes and the note follows its other lines. Now it is.

**Now.** [Import by lines](../import-by-lines.md) makes a conflict of a line whose upper neighbour has gone, also if that is heard of later. The note is not moved.

**It came back.** If the colleague reached the council, no conflict showed (`k28_a_note_under_a_deleted_item_shows_no_conflict`). The import's seal was narrowed to the added lines, and only the colleague's own seal had caught it.
The import's seal now keeps the line above, at the cost of that line's bytes. `an_imported_note_is_a_conflict_if_the_shore_has_deleted_or_replaced_its_item` shows it.
