# One count of bytes

**The problem.** For one ship, `status` said 54.6 kB, `/v1/fleet` 28.6 and the link itself 43.4. `status` showed the protocol's estimate: each packet plus 75 bytes, also
for packets that the transport dropped for want of a connection, and from zero for each new link. `/v1/fleet` showed the socket's payloads without headers, shipmates' included.

| Option | |
|---|---|
| Correct the estimate | It cannot see handshakes, echoes or QUIC's own packets, which are most of the bill of a ship that is out of reach. |
| Count at the socket, by address | An address does not say who is there, or whether that is a shipmate. |
| **Count in the transport, by key** | Chosen. Every datagram passes there once. A handshake's bytes wait until its key is proved. |

Both figures now come from `transport/meter.rs`. A test puts a counting relay between two real peers, and all three counts are equal to the byte.
In a tunnel the headers are an estimate of 76 bytes a datagram, and TCP's own packets are not seen. The split by purpose is still the protocol's estimate.
