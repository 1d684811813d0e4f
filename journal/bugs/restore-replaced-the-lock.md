# A restore under a running peer replaced its lock, and let a second process in

- Class: lost
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_restore_of_every_file_does_not_let_a_second_process_in` in `crates/node/src/folder/unfinished.rs`

**How it showed.** By reading. Only the ports then kept two processes from writing the same files.

**Cause.** The lock was on a file in the folder.

**Fix.** It is on the folder itself.

**Cost.** None.

**Independent reading.** Only read. Nothing was found.
