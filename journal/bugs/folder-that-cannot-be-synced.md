# `export` and `mirror` failed where a folder cannot be synced

- Class: promise
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_folder_that_cannot_be_synced_is_no_failure_but_a_failing_disk_is` in `crates/daemon/src/platform/mod.rs`

**How it showed.** It was not seen on a real share. Some network and FUSE file systems refuse that call.

**Cause.** Every error of it was passed on.

**Fix.** "Invalid" and "not supported" are ignored. On such a volume, a power cut may undo a rename.
