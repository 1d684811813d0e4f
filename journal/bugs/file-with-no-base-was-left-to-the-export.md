# A file that had only the start of its document lost its hard link, or was never updated

- Class: lost
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `a_file_that_has_the_start_of_its_document_and_no_base_keeps_its_hard_link` in `crates/daemon/tests/processes/habits.rs`, and `days_that_once_went_wrong_go_well` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** Seed 5008570: what a logger wrote through a hard link reached no document, and nothing was said. Seed 5001524: a file was refused at every update.

**Cause.** `mirror` gave such a file no base, and left it to the export. That keeps a linked file only if it has a base, and refuses one that is no longer the start of its document.

**Fix.** The file gets a base at once, unless a program has it open. If an export of a file with no base fails, the file is imported again.
