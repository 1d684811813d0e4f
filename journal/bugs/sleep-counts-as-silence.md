# The policy counted time in which every voter slept

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `sleep_counts_as_silence`
- Test: `time_in_which_all_voters_slept_is_no_silence` in `crates/protocol/src/council/tests/cleanup.rs`

**How it showed.** All voters were paused, and on waking removed a warned member for that time. Had they been shut down, they would not have.

**Cause.** Each peer counted the fleet's age on a clock that runs through a pause.

**Fix.** A turn of the council that comes so late that it counts as a sleep adds nothing to the age.

**Cost.** None.

**Independent reading.** Read, with no finding.
