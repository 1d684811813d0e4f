# `driftline_blocked_seconds` stood still while markers piled up

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `the_time_that_cleanup_has_waited_goes_on_rising_without_a_council` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** With a silent ship and no council, it read 15 for eight minutes. The manual's alert is that it keeps rising (W6).

**Cause.** It was the ledger's count, which is as of the last entry.

**Fix.** It counts from the time that `status` gives, and is never less than the ledger's count. A wall clock that is ahead now makes it too high.
