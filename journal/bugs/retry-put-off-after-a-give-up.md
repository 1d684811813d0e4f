# A retry was answered `damaged` after its document had been given up

- Class: wrong
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_retry_that_crosses_a_give_up_is_known_to_a_peer_that_has_lost_its_place` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** Seed 2879993128 at 4dcb0fb. A peer whose ledger and stubs were damaged saved an edit, read of a give-up, was killed, and read of it again. The edit's retry was then refused, twice within a second. Seed 2880029891 had the same cause on a retired peer, which answered `revoked`.

**Cause.** A peer that had lost its place in the ledger noted no edit as given up, since it might be reading of an old give-up, and have receipts for the new text. So the edit passed for lost to damage.
Its retry was put off for a minute, and then took effect on the new text, which doubled it if the operator had put it back.

**Fix.** A receipt says which give-ups its text came after (`Ground::edition`), so any peer knows which edits a give-up takes.

**Cost.** Up to three bytes or so in a receipt.

**Independent reading.** The fix was read, and not tried on real peers. Nothing was found.
