# The answer to a second handshake was counted for no link

- Class: promise
- State: mended
- Found by: `the_bytes_that_a_peer_shows_are_those_on_its_link`, once, on a busy machine
- Test: `the_answer_to_a_handshake_that_was_given_up_counts_for_its_link` in `crates/node/src/transport/tests/dialling.rs`

**How it showed.** A link's bytes stayed about 1,300 below the peer's total, though it had no other link. 200 runs on a quiet machine did not show it.

**Cause.** A hub that answers slowly is dialled again, and the second handshake is dropped when the first succeeds. Its answer then belongs to no connection,
and was put down to nobody. From a mate, it was even billed as satellite traffic.

**Fix.** Every datagram of no connection is put down to whoever is at its address, as echoes were.
