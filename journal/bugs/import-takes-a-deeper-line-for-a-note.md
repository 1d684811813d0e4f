# `import` puts any line that is indented further ahead of a colleague's, with no warning

- Class: wrong
- State: open
- Found by: an independent tester of the page and of import's merge
- Cases: `import_takes_any_deeper_line_for_a_note`
- Test: `import_takes_any_deeper_line_for_a_note` in `rigs/cases/sections.py`

**How it showed.** Under "- Boat", a colleague added "DO NOT USE" after a tab, and the file "- Dinghy" after two spaces. The note ended up under Dinghy. Likewise an indented new paragraph takes the colleague's last line of the one before, a padded "Wed 14" goes before "Tuesday 13", and a note with a step 3 goes before a colleague's step 2.

**Cause.** `joins_after` counts bytes of indentation, and takes the deeper line for a note, whatever it is and whatever follows it.

**Fix.** None yet. It came with [the fix for notes](import-put-a-note-under-another-item.md), at d38f0d39.
