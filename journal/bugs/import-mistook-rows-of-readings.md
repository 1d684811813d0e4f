# `import` of a changed column mistook the rows of a table, or typed them anew

- Class: wrong
- State: partly mended
- Cases: none
- Test: `rows_keep_their_characters_when_a_column_of_readings_changes` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** An independent reader changed one column in tables of 2,000 rows that begin with a date and a time. Of 20,000 rows, 1,102 were taken
for others and 18,883 found no partner, so that a late correction would land in the wrong row.

**Cause.** A time falls apart into words that many rows have, so the only word that a row had to itself was its reading.

**Fix.** Rows are paired by a start with a number in it that no other row has, if that accounts for most of them. Only a name can speak against such a
pair. All 20,000 are now paired rightly.

**Cost.** One sort of the changed lines. Rows of nothing but figures that were renumbered, or had their times shifted, and found no partner
before, are now sometimes paired by their old numbers. Two changes to such a row are not merged, unless it has [kept its time and its place](import-doubles-a-row-that-both-changed.md).

**Tried.** Three readings in a row that each become their neighbour's, or two among a few changed rows, are the very text of dropping a row, adding one and renumbering, and are
taken for that. See `known_issue_readings_that_all_shift_by_a_row_pass_for_a_renumbering`.
