# `import` dropped a log entry that read like part of a colleague's

- Class: lost
- State: partly mended
- Cases: `import_drops_a_log_entry`
- Test: `an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** A colleague added "Hut A: / All well.", and the file "All well." The log had only theirs, and `import` said "no changes".

**Cause.** Lines that began or ended the other side's were taken for the same ones, in case an earlier import had sent them.

**Fix.** That is assumed only of an import that was written down and never answered. Otherwise both are kept, and named. Additions that are equal in
full still count once, and are named. So do those with which the other side's begin, if they have a number or are at least three lines: see
`lines_that_came_from_another_copy_of_the_file_are_not_doubled`.

**Cost.** If two copies of an export have the same new lines, importing both doubles them, with a warning, if they are a phrase or two with no
number, or if a colleague has added lines at that place too: see `known_issue_a_row_from_another_copy_is_doubled_after_a_colleagues_note`. That is
the very text of the dropped entry, so no merge of texts can get both right.

**Independent reading.** The first fix doubled every line that two copies of a growing file shared, which the old merge did not. That is mended as
above. Where both sides add the same line with a number among others that differ, it is now named.

A second reader showed the price on real peers: if two people each write "Took 1 drum.", and one goes on with more, it stands once. The line is named, but
the warning said only that no wording was dropped. It now says that such an entry may stand only once. The text is the same as that of two copies of one file,
so this stays open: see `known_issue_an_entry_with_a_number_that_two_people_wrote_counts_once`.
