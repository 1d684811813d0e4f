# SIGTERM ended in exit code 1 if the stop was the first to find the disk full

- Class: promise
- State: mended
- Found by: a tester of the operator's tools
- Test: `a_stop_that_is_the_first_to_find_the_disk_full_is_no_failure` in `crates/daemon/tests/processes/disks.rs`

**How it showed.** "could not stop cleanly, though all that was saved is safe". If an edit had found the disk full a moment earlier, the same stop gave 0, as `stays-up` promises.

**Cause.** Any error of the last flush was passed on.

**Fix.** A full disk is logged, and the stop succeeds. It is not noted as clean, so the next start is as careful as after a crash. Other errors of the disk still give 1.

**Cost.** None.

**Independent reading.** A real peer was stopped twelve times just as its writes began to fail, eight of them under three writers. Every stop gave 0, and each of 2,378 saved edits was there once afterwards.
