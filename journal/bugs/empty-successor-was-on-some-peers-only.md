# After an upgrade, a document that had been given up and left empty was on some peers only

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `one_that_was_left_empty_reaches_the_peers_that_read_of_it_after_their_upgrade` in `crates/protocol/src/peer/tests/given_up.rs`

**How it showed.** A real fleet of d614c6e3 gave a document up without keeping text, and was upgraded. A member that had been away, and one that lost its disk, never listed it. The others did.

**Cause.** That build made the empty document on each peer as it read the ledger. Now a document reaches other peers only by a change, and this one had none.

**Fix.** A member that has such a document issues the empty change that creates it.
