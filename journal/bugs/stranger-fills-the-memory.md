# A stranger that never acknowledged made a peer keep every packet that it was sent

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `stranger_fills_the_memory`
- Test: `a_stranger_that_keeps_talking_and_acknowledges_nothing_is_forgotten` in `crates/node/src/transport/tests/mod.rs`

**How it showed.** With a fresh key and no ticket, 8 MiB of packets that named no session made the heap grow by 179 MiB.

**Cause.** Each was answered with a reset, 120 to a datagram, and QUIC keeps a packet until a later one is acknowledged. Our bound counted
from the last packet *heard*, so talking lifted it.

**Fix.** The bound counts what QUIC has sent against what it has seen acknowledged: 32,768 packets, or 512 for an unknown key. Beyond that
the connection is forgotten. An untrusted key gets one control packet in a turn.

**Cost.** One small allocation for every 32 packets sent.

**Independent reading.** By reading only. A change of address resets QUIC's controller, but the connection keeps the highest number that it has seen. Found nothing.
