# `run` exited if the key and its spare could not be read for a moment

- Class: crash
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_start_waits_for_a_key_that_cannot_be_read_and_neither_can_its_spare` in `crates/daemon/tests/processes/disks.rs`

**How it showed.** By reading, and then in the test. The peer stayed down after the disk had recovered.

**Cause.** Only the files in `data` were tried again.

**Fix.** While the key, the settings or the token fail with EIO, `run` says so in its log and tries again. Until then it has no API, so
`status` finds no peer. `Node::start` still returns the error to its caller.

**Cost.** None.

**Independent reading.** Read the change, and found nothing.
