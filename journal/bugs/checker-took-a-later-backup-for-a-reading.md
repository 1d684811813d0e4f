# The checker wanted a report of given-up text from a disk that never had it

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 2880060687 at 4dcb0fb
- Cases: none
- Test: `a_backup_from_after_a_give_up_owes_no_report_for_the_disk_that_it_replaces` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** "peer-2 had 'u' in log when that was given up, and reports it nowhere." No text was lost. The peer's disk of that time was replaced by one with no documents, which then read of the give-up.
Much later it got that old disk again, and then a backup of the one that had read of it.

**Cause.** A fault of the checker. It kept how far the *previous* disk had read, so the backup seemed to read of the give-up just then. That holds the old text's ids, as every later cut does, but never had the text.

**Fix.** The checker's record of a backup has how far that had read, and which given-up text it owes a report of. [What that changes](../changed-checks/seeds.md).

**Cost.** None.
