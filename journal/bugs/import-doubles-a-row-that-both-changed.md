# `import` doubled a row of readings in which two people had changed different words

- Class: promise
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `two_wordings_of_a_line_both_stay_whole_as_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** In the story `imports`. A colleague made "11:00 -11.0 4 ok" end in "iced", and the file changed the column to -11.5. The row stood
twice, with a warning. The old merge gave "11:00 -11.5 4 iced". And a corrected last row could put the file's new rows before a colleague's.

**Cause.** A pair of rows was doubtful unless it had a rare word, and the parts of a time are seldom rare. One changed row with a new one after it found no partner.

**Fix.** Among the changed lines, a row that begins with the same date or time as before, which no other has, and stands at the same place, is that row,
unless a name or earlier evidence speaks against it. Of 20,000 tables like the story's, 10,388 came out otherwise than meant. Now 13 do, each with a warning.

**Cost.** One more pass over the changed lines.

**Tried.** Of those 13, the three that were read had [readings that became another row's](import-mistook-rows-of-readings.md). What is left cannot be mended without a guess.
Rows 9 to 13 that become rows 9 to 14 with a changed column have gained a row at the end, or gained one at the top and been renumbered. The files are the same, and the colleague's
word belongs in row 11 or in row 12. So a row that begins with a plain number, or whose time repeats or has moved, stands twice and is named: see
`two_changes_to_a_row_do_not_merge_if_its_time_has_moved_or_repeats_or_is_only_a_number`. That is common: with "Tank 3:" in place of the times, 11,618 of 20,000 such
tables had a warning. In 498 more the text differed from what was meant with none. The eight that were read had only the two sides' new last rows in the other order.

To merge contested rows by their labels, with a warning, was [tried and taken out](import-changed-a-steps-twin.md): it shut the wrong tank. A row that stands twice is always named.

**Independent reading.** Ran six swaps, shifts and renumberings through the merge before and after. Only [a swap of two rows](import-took-swapped-rows-for-corrected.md) had become worse.

**Tested from outside, at e0891bb8.** The claim holds for rows whose labels may have moved. Two changes to a row with a time merged in a table of 4,000. But [lines that only one side changed](import-takes-a-rule-for-its-twin.md) now stand twice far more often.

**Now.** [Import by lines](../import-by-lines.md) makes this the intended result for every row: both wordings, as a conflict that one click settles. The manual no longer promises a merge within a line.
