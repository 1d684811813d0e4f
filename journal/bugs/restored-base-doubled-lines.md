# Bases that came back from a backup doubled lines, with no conflict

- Class: wrong
- State: partly mended
- Found by: a trial of `rsync` in a mirrored folder
- Cases: none
- Test: `lines_that_come_again_from_a_backup_of_the_folder_are_a_conflict` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** `rsync -a backup/ work/` put older bases back. Lines at the end that were imported already then stood twice. So do those of two copies of one folder (K35).

**Cause.** Equal lines that both sides add at the end pass for two entries.

**Fix.** A base ends with the number and birth time of its own file, in a frame that older builds skip. If those differ it is a copy, and equal new lines are a conflict that every reader sees.

**Left.** They still stand twice until it is settled, since two people with a copy each may both have taken a drum: `known_issue_an_entry_from_two_copies_of_one_file_stands_once`.
If the copy is imported before its original, only `import` names the place. A record of imports on the peer [was tried, and lost entries](import-dropped-an-entry.md).
