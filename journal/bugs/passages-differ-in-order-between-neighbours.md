# Two peers in contact showed passages in different orders, after a revocation

- Class: promise
- State: mended
- Found by: the fuzzer, in voyage 689341489
- Cases: none
- Test: `a_laptop_that_still_shows_a_revoked_peers_text_takes_its_shipmates_order` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `APART`, between two shipmates, for as long as the council was out of reach. Their texts had the same characters, with some passages in another order.

**Cause.** A peer takes its parent's order, [unless its old copy has a revoked peer's void changes](revoked-peers-delivered-edit-keeps-shipmates-apart.md). This one had just started, so its parent's old copy came before the refresh that drops those.
It kept its own order, and the parent had no reason to send again.

**Fix.** It refreshes first, and then takes its parent's order.

**Cost.** One refresh comes up to 45 seconds sooner.

**Independent reading.** It is the ordinary refresh, on a whole and undamaged copy, so it records moves as any other does. Only the peer that yields makes it, so two peers cannot keep each other refreshing.
Voyage 689341489 fails without the fix and passes with it. It was not tried on real peers.
