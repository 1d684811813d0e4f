# An update cut off a logger, or a save that had paused

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_logger_that_holds_its_file_open_loses_no_reading` in `crates/daemon/tests/processes/habits.rs`

**Cause.** The replaced file was unlinked, or renamed back over the new one.

**Fix.** It is kept with its base, and imported until its writer closes it. A shortened file that is still open is not imported. It costs one more sync for each file. The steps that first showed it no longer do.
