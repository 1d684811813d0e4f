# `import` doubled a row of readings in which two people had changed different words

- Class: promise
- State: partly mended
- Cases: none
- Test: `two_changes_to_a_row_merge_if_it_has_kept_its_time_and_its_place` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** In the story `imports`. A colleague made "11:00 -11.0 4 ok" end in "iced", and the file changed the column to -11.5. The row stood
twice, with a warning. The old merge gave "11:00 -11.5 4 iced". And a corrected last row could put the file's new rows before a colleague's.

**Cause.** A pair of rows was doubtful unless it had a rare word, and the parts of a time are seldom rare. One changed row with a new one after it found no partner.

**Fix.** Among the changed lines, a row that begins with the same date or time as before, which no other has, and stands at the same place, is that row,
unless a name or earlier evidence speaks against it. Of 20,000 tables like the story's, 10,388 came out otherwise than meant. Now 13 do, each with a warning.

**Cost.** One more pass over the changed lines.

**Tried.** Of those 13, the three that were read had [readings that became another row's](import-mistook-rows-of-readings.md). A row that begins with a plain
number, or whose time repeats or has moved, stays doubtful, since a renumbering or a shift gives the same text: see
`two_changes_to_a_row_do_not_merge_if_its_time_has_moved_or_repeats_or_is_only_a_number`.

**Independent reading.** Ran six swaps, shifts and renumberings through the merge before and after. Only [a swap of two rows](import-took-swapped-rows-for-corrected.md) had become worse.
