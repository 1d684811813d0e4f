# History had gaps after a disk was nearly full

- Class: lost
- State: partly mended
- Found by: independent tests of all features under faults, and of the operator's tools
- Cases: `a_kill_on_a_full_disk_costs_a_version`, which is expected to fail, for what is left
- Test: `a_kill_on_a_tight_disk_costs_no_version`, `history_leaves_a_tight_disk_the_room_that_an_erasure_needs`, `a_full_disk_costs_only_the_copies_that_come_while_it_is_full_and_says_so`, `a_clean_stop_on_a_tight_disk_writes_what_has_waited`, `a_restore_takes_no_text_out_while_the_history_cannot_keep_it`

**How it showed.** With 30 MiB free, `restore` said that the earlier text was in the history. After a clean restart it was not.

**Cause.** History stops with 64 MiB free, and only its log said so. Compaction went on. What waited in memory was lost at a stop, and copies were dropped for ten seconds after room had come back.

**Fix.** `status` warns. Compaction waits two minutes for history, unless the peer itself needs the room. A clean stop writes what waits if 20 MiB stay free, and a copy makes history try again at once.

`restore` still took text out meanwhile, and said that it was in the history. A restore that deletes anything is now refused with 507 while the history cannot be written. The cost is that such a laptop cannot undo a wipe that added text.

**A lower floor.** Attachments stop at the same 64 MiB, so a laptop that photographs had filled kept no history at all, while text went on for months.
Chapters are now appended until 20 MiB are free, which is 4 MiB above where saves stop. They leave twice the intake, which an erasure needs, so a large intake stops sooner. Shelving and the stash still leave 64 MiB.

**Cost.** On such a disk history takes up to 21 MiB that saves could have used.

**What is left.** Below that floor, a kill or more than 4 MiB of chapters still leave a gap, which is listed. On a disk that stays full, either versions or saves must give way.
To hold compaction back until the peer needs the room was worked through and not built: markers would stay for as long, and the gap would only come later.
