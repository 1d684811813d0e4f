# History had gaps after a disk was nearly full

- Class: lost
- State: partly mended
- Found by: independent tests of all features under faults, and of the operator's tools
- Cases: none
- Test: `a_full_disk_costs_only_the_copies_that_come_while_it_is_full_and_says_so`, `a_clean_stop_on_a_tight_disk_writes_what_has_waited`, `a_restore_takes_no_text_out_while_the_history_cannot_keep_it`

**How it showed.** With 30 MiB free, `restore` said that the earlier text was in the history. After a clean restart it was not.

**Cause.** History stops with 64 MiB free, and only its log said so. Compaction went on. What waited in memory was lost at a stop, and copies were dropped for ten seconds after room had come back.

**Fix.** `status` warns. Compaction waits two minutes for history, unless the peer itself needs the room. A clean stop writes what waits if 20 MiB stay free, and a copy makes history try again at once.

`restore` still took text out meanwhile, and said that it was in the history. A restore that deletes anything is now refused with 507 while the history cannot be written. The cost is that such a laptop cannot undo a wipe that added text.

**What is left.** On a disk that stays that full, a kill or more than 4 MiB of chapters still leave a gap, which is listed. To keep the journals for good instead would fill the disk, and stop the saves.
