# With the other site removed, the only copy gave no warning

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_site_knows_that_its_edits_have_no_other_copy_while_the_other_site_is_removed` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** A base removed its only ship, and wrote on. Its edits had the reach `everyone`, `driftline_unsent` was 0, and status said "Nobody else has joined".

**Cause.** Reach counts members, and nothing else spoke of a peer's own edits.

**Fix.** `SoleCopy` in `peer/holders.rs` gives a warning, and the metric follows the warnings. The reach stays `everyone`, since a program that awaits it must not wait for a removed peer.

**Cost.** It also warns if all of this peer's edits are from before the removal.
