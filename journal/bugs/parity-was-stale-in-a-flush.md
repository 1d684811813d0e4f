# A crash in a flush, or after the table had shrunk, left parity that could not mend one sector

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `power_cut_tears_the_header`, `zeroed_sector_after_the_table_shrank`
- Test: `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing`, `parity_stays_true_while_the_table_shrinks` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** A power cut that left the table's header blank lost every document. So did a kill of an idle peer and one zeroed sector,
if a long paste had been cleaned away before.

**Cause.** Parity was written after the pages, so it was wrong for each stripe that a flush had touched. And redb shortens its file after a
commit's last sync, which changed the parity only in memory.

**Fix.** The parity file has two sides, each with a checksum over all of it and a copy of the header. Writes gather in memory, at most 12 MB.
Then one side is synced without those pages, then the pages, and then the other side with them. Pages leave the parity in the same way
before they are cut off. We chose this over a journal of the pages themselves, which would write everything twice and need room on a full
disk.

**Cost.** A commit of the table takes six syncs in place of four, and three more for each further 12 MB, mostly in the background. The parity
takes 512 kB of disk in place of 250, and a flush writes it twice. The files' format is 6.

**Independent reading.** Each of the 1,437 writes and syncs of a start, a flush and a compaction was failed in turn: once, twice and for good.
Nothing was lost, also with a zeroed page afterwards. A sample is kept as `writes_that_fail_in_a_start_a_flush_or_a_compaction_lose_nothing`.
In 7 of the 4,311 trials the doctor then found pages to mend, though none was damaged. Both cases of power cuts in `make test-drive` held.

No test crashed a flush of several rounds. `nor_does_one_in_a_flush_of_several_rounds` now does, and nothing was lost.
