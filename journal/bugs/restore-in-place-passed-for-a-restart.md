# Data that was restored in place passed for a restart

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `restore_in_place_loses_saved_edits`, `restored_in_place`
- Test: `data_that_is_put_back_is_a_copy_however_that_is_done` in `crates/node/src/disk/tests/copies.rs`

**How it showed.** A backup was written over the files that differed, as `rsync --inplace` does. The voters decided from it, and forked the fleet.

**Cause.** The storage id went by the birth of the table's file and the last change to `format`. Neither is touched by such a restore.

**Fix.** A second birthmark lies inside `data`, and both are made anew at each start and clean stop. It names its own file's birth, so an older one that is written over it shows.
This works after a crash too. A snapshot of a running peer that is put back after that same run has crashed [takes more](snapshot-put-back-after-a-crash.md).

**Cost.** Each start and clean stop writes two small files, where it wrote at most one. The disk's format.

**Independent reading.** The test fails without the note inside `data`, and both cases hold. A power cut between the two writes was only read through: the ids are then equal, or a new one was due anyway.
