# A full disk that went read-only was still called full

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `a_full_disk_that_then_fails_is_no_longer_called_full` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** Status went on asking for space after ext4 had gone read-only.

**Cause.** Any failure of the probe for room was taken for a lack of room.

**Fix.** After any other failure the disk is opened again, which gives the true error.

**Cost.** None.

**Independent reading.** A real peer on a full volume was still called full through three restarts, and worked when it was started with room. A volume that goes read-only was not tried.
