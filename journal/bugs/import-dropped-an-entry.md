# `import` dropped a log entry that read like part of a colleague's

- Class: lost
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `import_drops_a_log_entry`
- Test: `an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** A colleague added "Hut A: / All well.", and the file "All well." The log had only theirs, and `import` said "no changes".

**Cause.** Lines that began or ended the other side's were taken for the same ones, in case an earlier import had sent them.

**Fix.** That is assumed only of an import that was written down and never answered. Otherwise both are kept, and named. If the two sides have added the very same at the
end of a document, `import` asks who wrote it. Another laptop's entry is not ours, so both are kept, and named: see
`an_entry_that_another_laptop_wrote_too_stands_twice_and_one_from_a_copy_of_the_file_once` in `crates/daemon/tests/processes/files.rs`.

**Cost.** One more request for a file with a conflict. If two copies of an export share only some of their new lines, or are imported on two peers, those lines stand twice, with a warning: see
`known_issue_lines_that_came_from_another_copy_of_the_file_are_doubled` and `known_issue_a_row_from_another_copy_is_doubled_after_a_colleagues_note`.

**Tried.** An independent reader found that doubling, so for a while lines with which the other side's began counted once, if they had a number or were
at least three. A second reader showed the price on real peers: if two people each wrote "Took 1 drum.", and one went on with more, it stood once.
A lost entry is the worse harm, so that rule is gone: see `an_entry_that_two_people_wrote_is_kept_twice_and_named_if_one_wrote_more`.

The very same addition still counts once, and is named, if it was written on this laptop or stands before the end:
`known_issue_an_entry_that_is_all_that_two_people_added_on_one_laptop_counts_once`. No program can get both of these right. Two people with a copy each, and one person who
imports two copies, leave the same bytes in the folders and on the peer. And two who add the same missing step to a manual are promised that it stands once,
which in the middle of a text looks no different from two entries. Only text typed on this laptop at the end could still be told from an import's, and the peer does not record which was which.

**Independent reading.** Read, with no finding. The two stories do leave the same bytes. A log whose newest entry is at the top falls under "before the end".
