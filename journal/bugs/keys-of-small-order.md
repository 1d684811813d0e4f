# Anyone could sign for a key of small order

- Class: security
- State: mended
- Found by: reading
- Test: `nobody_can_sign_for_a_key_of_small_order` in `crates/protocol/src/identity.rs`, `a_key_of_small_order_cannot_join` in `crates/protocol/src/ledger/tests.rs`, and `a_key_of_small_order_passes_no_handshake` in `crates/node/src/transport/tls.rs`

**Cause.** `ring` accepts such keys, and one fixed signature then passes for every message. A ticket's holder could have joined with one, by a changed program.

**Fix.** Such a key has signed nothing, passes no handshake, and is not admitted. That costs one more decompression of a point for each signature.
