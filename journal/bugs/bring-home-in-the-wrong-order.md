# `bring-home` of an older folder after a newer one brought deleted text back

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to forks
- Cases: none
- Test: `an_older_folder_after_a_newer_one_brings_no_deleted_text_back` in `crates/daemon/tests/processes/forks.rs`

**How it showed.** On the abandoned side, bo changes 45 to 55 and adds a line. cy gets both, and is shut. bo changes 55 to 60, and deletes the line.
After `bring-home` of bo's folder and then of cy's, the text had "5560" and the line, with no conflict.

**Cause.** Only the ids that arrived were noted. Those that bo had deleted left no trace, so cy's copy of them counted as new.

**Fix.** The notes (`retyped.rs`) also have all the ids that a folder had, and the documents that have come from it whole. Any of those ids that did not arrive was deleted.

**Cost.** A hidden line for each document of each folder that had news, for good. The ids are listed once for the folder.
