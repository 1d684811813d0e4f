# A revoked peer's text stayed on an old copy, so that peers in contact showed different texts

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_revoked_peers_text_leaves_an_old_copy_though_nothing_else_has_changed` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `APART` in `fuzz --voyages`, with the council out of reach: one peer went on showing a revoked peer's edits, and its neighbour did not.

**Cause.** They go at the first refresh, and an old copy was refreshed only if it lacked something.

**Fix.** One that has a revoked peer's edits is refreshed too.

**Cost.** None.

**Independent reading.** Read for a refresh that would repeat for ever. Each drops all that calls for it.

A second reader found that [it stayed if the fleet had the edit before it](revoked-peers-delivered-edit-keeps-shipmates-apart.md).
