# `import` of a changed column mistook the rows of a table, or typed them anew

- Class: wrong
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `rows_that_were_swapped_or_shifted_take_no_word_of_anothers` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** An independent reader changed one column in tables of 2,000 rows that begin with a date and a time. Of 20,000 rows, 1,102 were taken
for others and 18,883 found no partner, so that a late correction would land in the wrong row.

**Cause.** A time falls apart into words that many rows have, so the only word that a row had to itself was its reading.

**Fix.** Rows are paired by a start with a number in it that no other row has, if that accounts for most of them. Only a name can speak against such a
pair. All 20,000 are now paired rightly.

**Cost.** One sort of the changed lines. Rows of nothing but figures that were renumbered, or had their times shifted, and found no partner
before, are now sometimes paired by their old numbers. Two changes to such a row are not merged, unless it has [kept its time and its place](import-doubles-a-row-that-both-changed.md).

**Tried.** Three readings in a row that each become their neighbour's are the very text of dropping a row, adding one and renumbering, and are
paired as that. Such rows are now [contested](import-changed-a-steps-twin.md), so no change of a colleague's goes to one unnamed: see
`a_note_among_readings_that_have_all_shifted_by_a_row_is_named`. An edit that arrives after the import still follows the reading and not the label. That cannot be
mended: "Tank 1: 20, Tank 2: 30" and a rolling forecast's "Day 1: 20, Day 2: 30" change in the same way, and want opposite answers.

**Told.** While any member is out of contact, `import` names such rows, since an edit that arrives later may go to the wrong one. `a_row_to_which_two_histories_give_different_places_is_named`
has files with two histories each, and demands both warnings.

**Independent reading.** The claim holds: the two tables differ only in a word, whose meaning the merge cannot know. Three random tables of 100,000 rows that toggle merged in a second.

**Tested from outside, at e0891bb8.** The claim holds. Readings that moved up a row were named while a member was away. Two changed columns of 4,000 rows came out right beside a colleague's change, though they are now more than one edit holds.

**Now.** [Import by lines](../import-by-lines.md) pairs no two rows that differ. A row that both sides changed stands in both wordings, as a conflict.
