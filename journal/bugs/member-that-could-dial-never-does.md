# A member that could dial a cut-off station never tried

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `member_that_could_dial_never_does`
- Test: `any_member_finds_a_station_that_only_it_can_dial` in `crates/protocol/tests/network/tree.rs`

**How it showed.** The station could dial nobody, and the root could not dial it. A third member could, and in half an hour tried nothing.

**Cause.** In the majority, a peer that had an address and was not the root never searched (`network/overlay/discovery.rs`). And only the root looked for removed peers.

**Fix.** Every member searches, for absent members and for removed peers. One that has an address does so every five to ten minutes in a fleet of under 32, and every three to six hours among 600.

**Cost.** So often, while anyone is absent or removed, one or two solicitations and their dials.

**Independent reading.** Read, and its case and `make test-networks` run again. Nothing was found.
