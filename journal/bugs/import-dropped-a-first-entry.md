# `import` dropped an entry that took the place of "(none yet)"

- Class: lost
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `import_drops_an_entry_in_the_place_of_a_stub`
- Test: `the_same_change_counts_once` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Two people each replaced "(none yet)" with "Took 1 drum." It stood once, with no warning.

**Cause.** It passed for the same change, which counts once.

**Fix.** A last line in round brackets only holds a place, so what replaces it is [an entry at the end](import-dropped-an-entry.md), and stands twice unless it came from a copy of the file.
Wherever else both sides have put the same words, and none of the old ones, in the place of some lines, that is named.

**Cost.** A remark in brackets that ends a text, and that two people replace alike, has its replacement twice, with a warning. A stub of another form, or in the middle, is the very text of a line that two people
corrected alike, which is promised to stand once. So it does, with the warning: that is what stays open of [the dropped entry](import-dropped-an-entry.md).

**Independent test.** At 14990764 any last line in brackets passes for a stub. If both sides correct "(see page 4)" to "(see page 4).", it stands twice, and is named. At 88f13e35 it stood once.

**Since then** [it stands once again](import-doubled-a-correction-in-brackets.md).

**Now.** If both sides put equal lines in the place of one line of up to four words, and keep none of those, both stand, as a conflict: `two_equal_entries_in_the_place_of_one_line_both_stay`.
Any other equal replacement counts once, and is named.
