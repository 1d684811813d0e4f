# `import` dropped a log entry that read like part of a colleague's

- Class: lost
- State: partly mended
- Cases: `import_drops_a_log_entry`
- Test: `an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** A colleague added "Hut A: / All well.", and the file "All well." The log had only theirs, and `import` said "no changes".

**Cause.** Lines that began or ended the other side's were taken for the same ones, in case an earlier import had sent them.

**Fix.** That is assumed only of an import that was written down and never answered. Otherwise both are kept, and named. Additions that are equal in
full still count once, and are named, since the same file may be imported from two folders: see `known_issue_an_entry_that_is_all_that_two_people_added_counts_once`.

**Cost.** If two copies of an export share some of their new lines, importing both doubles those, with a warning: see
`known_issue_lines_that_came_from_another_copy_of_the_file_are_doubled` and `known_issue_a_row_from_another_copy_is_doubled_after_a_colleagues_note`.

**Tried.** An independent reader found that doubling, so for a while lines with which the other side's began counted once, if they had a number or were
at least three. A second reader showed the price on real peers: if two people each wrote "Took 1 drum.", and one went on with more, it stood once.
The texts are the same in both stories. Nor would it help to know who wrote the lines, or from which base: two people can share a laptop and an export, and
one person can import two copies on two peers. A lost entry is the worse harm, so that rule is gone: see
`an_entry_that_two_people_wrote_is_kept_twice_and_named_if_one_wrote_more`.
