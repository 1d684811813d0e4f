# `bring-home` of an older folder after a newer one brings deleted text back

- Class: wrong
- State: open
- Found by: an independent test of the fixes to forks
- Cases: none
- Test: `known_issue_an_older_folder_after_a_newer_one_brings_deleted_text_back` in `crates/daemon/tests/processes/forks.rs`

**How it shows.** On the abandoned side, bo changes 45 to 55 and adds a line. cy gets both, and is shut. bo changes 55 to 60, and deletes the line.
After `bring-home` of bo's folder and then of cy's, the text has "5560" and the line, with no conflict. The other order gives the right text.

**Cause.** `abandoned.rs` records only the ids that arrive. Those that bo had deleted leave no note, so cy's copy of them counts as new.

**Why it is open.** No fix has been tried. A second `bring-home` of bo's folder deletes them.
