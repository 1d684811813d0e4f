# `import` dropped a log entry that read like part of a colleague's

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_drops_a_log_entry`
- Test: `an_entry_that_both_added_stands_twice` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague added "Hut A: / All well.", and the file "All well." The log had only theirs, and `import` said "no changes".

**Cause.** Lines that began or ended the other side's were taken for the same ones, in case an earlier import had sent them.

**Fix.** That is assumed only of an import that was written down and never answered. Otherwise both are kept, and named. If the two sides have added the very same at the
top or the end of a document, that counts once only if this peer has imported the very same file since its base, and wrote that end. The file `imported` in its folder has digests of the last 20,000.
Otherwise both are kept, and named: see `an_entry_that_another_laptop_wrote_too_stands_twice_and_one_from_a_copy_of_the_file_once` and
`an_entry_that_was_also_typed_on_this_laptop_stands_twice` in `crates/daemon/tests/processes/files.rs`.

**Cost.** One more request for a file with a conflict. A first or last line that two people both found missing stands twice, with a warning. If two copies of an export share new lines but differ otherwise, or are imported on two peers, those lines stand twice, with a warning: see
`known_issue_lines_that_came_from_another_copy_of_the_file_are_doubled` and `known_issue_a_row_from_another_copy_is_doubled_after_a_colleagues_note`.

**Tried.** An independent reader found that doubling, so for a while lines with which the other side's began counted once, if they had a number or were
at least three. A second reader showed the price on real peers: if two people each wrote "Took 1 drum.", and one went on with more, it stood once.
A lost entry is the worse harm, so that rule is gone: see `an_entry_that_two_people_wrote_is_kept_twice_and_named_if_one_wrote_more`.

The very same addition still counts once, and is named, in two cases. No program can get either right. Two people with a copy each who make the very same file, and one person who
imports two copies, leave the same bytes in the folders and on the peer: `known_issue_an_entry_that_is_all_that_two_people_added_on_one_laptop_counts_once`. And two who add the same missing step to a manual are promised that it stands once,
which in the middle of a text looks no different from two entries: `known_issue_an_entry_that_two_people_added_in_the_middle_counts_once`.

**Independent reading.** Read, with no finding. The two stories do leave the same bytes. A log whose newest entry is right below a title falls under "in the middle". The record of imports came after that reading.

**Tested from outside, at e0891bb8.** An entry that was also typed here is kept, and the two stories with the same bytes cannot be told apart. Three others could be, and have since been mended: [a file that equals an old one](import-took-a-file-for-a-copy-of-an-old-one.md),
[an empty last line](import-dropped-an-entry-above-an-empty-line.md), and ["(none yet)"](import-dropped-a-first-entry.md). A title that both added now stands twice, with a warning.

**Now.** [Import by lines](../import-by-lines.md) keeps twice whatever both sides have added, in the middle as a conflict. The record of imported files has gone, so two copies of one file now double their new lines, with a warning.
