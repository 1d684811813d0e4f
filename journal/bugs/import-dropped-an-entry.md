# `import` dropped a log entry that read like part of a colleague's

- Class: lost
- State: mended
- Cases: `import_drops_a_log_entry`
- Test: `an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** A colleague added "Hut A: / All well.", and the file "All well." The log had only theirs, and `import` said "no changes".

**Cause.** Lines that began or ended the other side's were taken for the same ones, in case an earlier import had sent them.

**Fix.** That is assumed only of an import that was written down and never answered. Otherwise both are kept, and named. Additions that are equal in
full still count once, and are named.

**Cost.** If two copies of an export have the same new lines, and one has more, importing both doubles those lines, with a warning.
