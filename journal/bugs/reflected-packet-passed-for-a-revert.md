# A member that sent a peer's own packets back made it think that it had been reverted, and text stood twice

- Class: wrong
- State: mended
- Found by: `make test` on an overloaded machine
- Test: `a_packet_that_is_sent_back_is_no_proof_of_a_revert` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** `malformed_packets_from_a_stranger_or_a_member_change_nothing` failed 28 of 60 runs under load: the peer was `rejoining`. Once the true member was back, 17 of 30 peers had their newest edit twice.
On a quiet machine the test mostly ends before the peer has sent anything that could be sent back.

**Cause.** An acknowledgement of what was never sent [proves a revert](revert-with-memory-used-ids-twice.md). Both directions of a session had the same id, so a peer's own segment passed for an answer.

**Fix.** Each end knows the session by another id. The test is unchanged, and passed 150 runs of 150 under load.
To take no acknowledgement for proof was the other way. That would lose text after a true revert, if the peer then finds another parent.

**Cost.** The protocol changes, and no packet grows. A changed program can still forge such an acknowledgement, as it can [write any text](../../docs/trust.md).

**Independent reading.** Every segment, parity, welcome and reset has the id of its receiver. On real peers, links came back after stops and kills, and the cases of a dead parent, a sender that restarts and a snapshot with memory hold.
No packet was sent back to a real peer.
