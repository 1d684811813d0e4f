# An old table among new files lost saved edits with no report

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `old_table_among_new_files`
- Test: `an_old_table_among_new_files_is_a_loss_until_the_next_commit` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** `blobs.redb` alone was put back after a clean stop. Twenty unsent documents were gone, and the doctor said "Nothing is
lost".

**Cause.** The logs were empty, and the parity did not say of what day it was.

**Fix.** The parity keeps the table's count of commits. A table with fewer is brought forward if parity can do that. Otherwise the start and
the doctor report a lost commit. The edits themselves were only in the file that was overwritten.

**Cost.** The files' format is 6.

**Independent reading.** One state [still went unnoticed](old-table-hid-behind-the-other-log.md), and is mended. Of 16 copies of a frozen peer under
load, the doctor found all sound. Of 16 that were made while it ran, which the manual does not allow, it reported a lost commit in one.
