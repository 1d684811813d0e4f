# `import` leaves a note under another item if its own has been moved or dropped

- Class: wrong
- State: open
- Found by: an independent tester of the page and of import's merge
- Cases: `import_leaves_a_note_whose_item_is_gone`
- Test: `import_leaves_a_note_whose_item_is_gone` in `rigs/cases/sections.py`

**How it showed.** The file added an indented "DO NOT USE" under "- Boat", which a colleague had moved or deleted. It stood under "- Mast", with no warning. So it does under a colleague's new item in a list with empty lines between the items.

**Cause.** `strays` knows headings and paragraphs, but no items. `joins_after` looks at indentation only if no empty line comes before the note.

**Fix.** None yet. It is older than d38f0d39.
