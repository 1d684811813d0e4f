# A volume that turned read-only at a failed sync could show the commit that had failed

- Class: wrong
- State: mended
- Found by: reading
- Test: `a_stand_in_shows_no_commit_that_could_be_neither_synced_nor_taken_back`

**Cause.** Once a process had synced its disk, its stand-in served whatever the files had, even if they could no longer be synced. That rests on taking a failed commit back, which is a write.
A file system that turns read-only at an error refuses it, and the kernel goes on showing the commit until the next boot.

**Fix.** A disk that is dropped leaves the length that each log had synced. If the files cannot be synced, the stand-in reads no further. To serve nothing would have broken F9.

**Not covered.** A commit that goes straight to the table, if its last sync fails and its header cannot be put back. The test fails the files' writes and syncs; no real volume was turned read-only.
