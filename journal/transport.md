# QUIC carries datagrams, and its timers lie still

**The problem.** The protocol paces, acknowledges and resends by itself, so that the simulator runs the same code and an
outage costs no backoff. What is left for QUIC is to authenticate and encrypt. But a QUIC datagram still asks for an
acknowledgement, and a missing one starts probes. On links that mostly carry one small packet at a time, that doubles
the packets.

**Options.** Two transports in virtual time, 1.4 s round trip, 2% loss, 1,000 rounds of 20-byte packets. Each cell is UDP
datagrams per packet, and bytes added per packet, with 40 for the IP and UDP headers. *Idle* is a ping and its answer
every 25 s. *Busy* is five packets a second each way. *One way* has no answers at all, which the protocol never does.

| | Idle | Busy | One way |
|---|---|---|---|
| quinn's usual acknowledgements | 2.11, 145 B | 1.98, 132 B | 2.01, 160 B |
| The ack-frequency extension, at its limits | 1.62, 115 B | 1.00, 71 B | 1.16, 100 B |
| **That, and no timers once the handshake is confirmed** | **1.00, 72 B** | **1.00, 71 B** | 1.04, 93 B |

We expected the extension to be enough. It is not, because quinn caps the delay of an acknowledgement at one round trip,
and a ping's answer is followed by 25 s of silence. The `quinn` crate runs timers for us, so we drive `quinn-proto`
ourselves, and simply do not run a settled connection's. Acknowledgements then ride on the next packet, whenever that is,
and there are no probes. The timers run once in ten minutes, right after a packet has arrived, to retire old keys. The
first two rows are the same code with `Connection::deadline` and `run_timers` always running them.

quinn still put an acknowledgement of some 7 bytes into nearly every packet, and has no setting against that. It adds one once the time at which a packet
arrived has passed, so a settled connection now sends by a clock that runs two seconds behind. On a busy link that took QUIC's share from 31 bytes a packet to 25.1.

That also made the transport free of I/O, like the protocol, so its tests cover hours of outage in a second.

**Outages.** Nothing times out, so the first packet after a two-hour outage arrives in one trip. QUIC remembers each
unanswered packet, so after 32,768 of them the connection is dropped and dialling takes over.

**Dialling.** A handshake is 7 datagrams and 4.4 kB. QUIC would resend its first packet twice at each timeout, and double
the timeout. Instead each dial sends one packet, and a fresh dial follows after 2 s, then every second, and after a
minute every 3 s, but only while the protocol has something to send. We considered resending the same first packet, which
saves the key exchange, and did not build it: the first sample of the round trip would then be as long as the outage.
That was too dear on a real link, and [echoes](finding-a-path.md) have since taken over from the redials.

**Restarts.** The key for stateless resets is derived from the peer's own, so a restarted peer can end a connection that it
has never seen. The other end knows one round trip after its next packet.

**Given up.** A post-quantum key exchange, which would add about 2 kB to each dial. Resumption, since dials are rare.

We later measured all this against [QUIC's own streams](streams-or-sessions.md).
