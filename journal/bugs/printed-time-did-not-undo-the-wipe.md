# The times that `history` and `trash` printed did not undo a wipe

- Class: wrong
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store
- Test: `the_time_that_history_prints_undoes_all_of_a_scripts_work`, `the_time_that_trash_prints_undoes_a_ships_deletion_and_keeps_the_work_done_ashore_meanwhile`

**How it showed.** Following "Undo a wipe" left most of a script's rubbish, left a ship's deletions in the trash, or took out the hours of good work before those arrived.

**Cause.** `history` printed the time of a version's last change. The trash went by the deleter's clock, and texts by their arrival.

**Fix.** `history` prints when a version began. History notes when a document enters this peer's trash, and both `trash` and `restore` go by that.
