# A peer that a shipmate's claim locks out does not say why it waits

- Class: promise
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_peer_that_a_shipmates_claim_locks_out_says_so` in `rigs/lab/tests/simulated/waits.rs`

**How it showed.** A laptop claimed a crew's edits and was shut. Its mate stayed `rejoining`, and after two minutes said that it could not see why.

**Cause.** The council's denial only set the time of the next try.

**Fix.** It is remembered until the next decision, and status names the rival (`Cause::LockedOut`).

**Cost.** None.

**Independent reading.** Read only. The cause lapses by itself when the lock-out does. Nothing was found.
