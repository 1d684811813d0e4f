# Bases that came back from a backup doubled lines, with no conflict

- Class: wrong
- State: mended
- Found by: a trial of `rsync` in a mirrored folder
- Cases: none
- Test: `lines_that_come_again_from_a_backup_of_the_folder_stand_once_or_are_a_conflict` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** `rsync -a backup/ work/` put older bases back. Lines at the end that were imported already then stood twice. So do those of two copies of one folder (K35).

**Cause.** Equal lines that both sides add at the end pass for two entries.

**Fix.** A base ends with the number and birth time of its own file, in a frame that older builds skip. If those differ it is a copy, and equal new lines are a conflict that every reader sees.

Besides, an edit's id is a hash of its base, its file's bytes and that file's time in nanoseconds: `files/import/backups.rs`. A copy of a save finds the save's receipt and adds nothing, and so does the original if its copy came first.

**Tried.** With one id for both, an entry was lost when a script wrote it to two copies within one tick of the clock. So at least one of the two files must have been copied since it was written.

**Cannot be told.** Two people with a copy each may both have taken a drum. So the lines stand twice, as a conflict, if the copy has lost its time or was changed again, on another peer, or once the receipt has gone, after a day. A record of texts alone [lost entries](import-dropped-an-entry.md).
