# `import` puts any line that is indented further ahead of a colleague's, with no warning

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `import_takes_any_deeper_line_for_a_note`
- Test: `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Under "- Boat", a colleague added "DO NOT USE" after a tab, and the file "- Dinghy" after two spaces. The note ended up under Dinghy. Likewise an indented new paragraph takes the colleague's last line of the one before, a padded "Wed 14" goes before "Tuesday 13", and a note with a step 3 goes before a colleague's step 2.

**Cause.** `joins_after` counts bytes of indentation, and takes the deeper line for a note, whatever it is and whatever follows it. It came with [the fix for notes](import-put-a-note-under-another-item.md), at d38f0d39.

**Fix.** Indentation is counted in columns, with a tab stop at every fourth. Where it alone puts the file's lines ahead of a colleague's, the place is named.

**Cost.** A true note is named too: of 10,000 random merges at the ends of sections, about 330 more have a warning, and none is newly wrong. The padded row, the indented paragraph and the note with a step still go first, now with that warning: the text does not say which is meant, and the other order [puts notes under other items](import-put-a-note-under-another-item.md).

**Independent test.** On a real peer, in 77 random lists with tabs and spaces where one side added a note and the other an item or a part, the note kept its outermost item.

**Now.** [Import by lines](../import-by-lines.md) no longer orders additions by heading or indentation. The colleague's come first, and the place is always named.
