# `start` gave up on a folder that was busy for a moment, or whose settings were damaged

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_start_waits_for_whoever_still_has_the_folder` and `a_start_mends_damaged_settings` in `crates/daemon/tests/processes/service.rs`

**How it showed.** Straight after a stop, or beside `doctor`, `start` waited a minute and started nothing. With a zeroed `config.toml` it failed, though `doctor` said that the next start would mend that.

**Cause.** It looked at the lock only once. And it checked the settings as they were, and not as the peer would find them after its spares.

**Fix.** It starts the peer as soon as the lock is free, and checks `Folder::next_settings`.

**Cost.** None.
