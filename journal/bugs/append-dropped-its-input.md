# `append` dropped its input in silence when it was stopped

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `append_drops_its_input`
- Test: `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` in `crates/daemon/tests/processes/files.rs`

**How it showed.** SIGTERM dropped 100 lines that waited for the peer. Its last words were "the input is kept".

**Cause.** It had no handler, and kept nothing of an edit that the peer refused.

**Fix.** On a signal it ends its input, and tries for five seconds. However it ends, it prints what is not known to be saved, and fails.

**Cost.** Stopping takes a quarter of a second, or five if the peer is away.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
