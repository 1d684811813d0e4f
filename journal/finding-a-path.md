# Echoes, tunnels and two kinds of address

**The problem.** Every figure had come through our own emulator. Behind the kernel's NAT, a peer never connected where UDP was blocked,
where there was only IPv6, or through a modem with 30 s of queue. One that reached nobody sent 41 to 111 MB a day. Ships were planned as relays
because they had told the fleet their `192.168.1.10`. And `status` said only that nobody could be reached.

## Cheap and quick at once

5 MB a day is 58 bytes a second, and a QUIC handshake begins with 1,228. The costs of the options that we did not build are arithmetic.

| To ask whether the link is back | A day | Wait after its return |
|---|--:|--:|
| A handshake every 1 to 3 s, as before (real) | 41 to 111 MB | 3 s |
| A handshake, backing off to the limit | 5 MB | 21 s for one address, and minutes for a dozen |
| The session's own probe, each second | 8 MB | 1 s, but only on a connection that exists |
| ICMP | 2 MB | It is often blocked, and says nothing of the port or the key. |
| **An echo of eight bytes, and a handshake when it is answered** | 1.8 to 1.9 MB (real) | 1.2 to 4.2 s |

The limit is kept in the transport alone, by allowances over all addresses, and not in the protocol's half-dozen rhythms. Those stay free to
ask often, and how often they ask is how the transport knows which key matters most. The price is that the simulator does not see it, so the
transport's tests drive the real `Network` for hours of virtual time: 3.1 to 3.2 MB a day with IPv6's headers, among 49 members of which four are mates that are off.

We first thought of forgetting a connection after an hour. But the other end may still have it, and its next packet would get a reset, which ends the
session and any transfer. So the connection stays, dormant.

**A deep queue.** Keeping handshakes for 150 s was not enough. Every dial that sat in the queue was answered three times, because the server's
timer assumes a round trip of 0.7 s. Now neither end repeats its first packet. A lost one costs a redial after 2 s, which is what the timer would have waited.

## What runs inside TCP

| | |
|---|---|
| The protocol's packets, straight in TLS | 30 bytes a packet and a round trip less. But a second way to prove a key, a second set of limits on strangers, and two kinds of connection to choose between. |
| **QUIC's datagrams in TLS** | Everything is encrypted twice. Nothing about trust is written twice. |
| WebSocket | It would pass proxies that open TLS, and needs a certificate that they accept. Not built. |

QUIC knows its other end by a socket address, so a tunnel gets one in `100::/8`, made from the real host and a number. The rule that
forgets the most crowded host's strangers first then works unchanged.

The roster has no TCP port. Callers try the peer's own and 443, which costs a few SYNs, and lets a router forward 443 with no setting at all.
A peer does not take port 443 unless told to, since a web server may want it.

**Wrong guess.** We took TCP to be safe on a narrow path. Without ICMP it stalled on its first full segment, just as UDP did. The listener then asked for segments of 1,200 bytes.
[An audit](audits.md#real-networks) found that this left no way at all under 1,228, so now it asks for 536. Headers then take 9% of a tunnel, and not 4%.
Port 443 keeps 1,200: with 536 a paste of 100 kB through tinyproxy took 7 to 12 s, against 3.5 (real, four runs and three).

## Multicast DNS

We first used `mdns-sd`, which does all of it on a thread of its own (in "Dial with echoes on an allowance…"). It found shipmates in 1.1 s.
Then we let a stranger on the same network send 20,000 packets of made-up host names: the peer grew from 20 MB to 391 MB, since the
library caches every record and has no bound. Laptops visit hotels, so we now take only the packet format from a library, `simple-dns`, and
keep nothing but four addresses for each key. Under the same flood the peer stayed at 19 MB, and shipmates are found in 0.2 s.

An announcement could hide its key behind a secret of the fleet's. But a handshake shows the key to any caller, and a newcomer has no such secret yet.

## Local or public

| | |
|---|---|
| Ask the operator | That was `advertise = "none"`, which also hid a laptop from its mates. The manual advised against it, and so caused the fault. |
| Have a hub dial back | It would be right about firewalls too. But the plan would then depend on who was in contact when, and each outage could rewrite the roster. |
| **Go by the address's range** | It needs no setting on a ship. It is wrong for a VPN, unless nobody has a public address, which is the usual case and is handled. |

With 16 ships, an edit after a restart took 7 s. Among 24 it had taken up to 133.

## Sleep

`Instant` stands still in a suspend, so a laptop woke to links that it had heard "a moment ago". The protocol's time now jumps by what the boot
clock has gained. To the protocol that is a pause, which the fuzzer has always tested. We could not suspend a machine here: the jump has a unit test,
and the rest was tried with `SIGSTOP`.

## A site in other capitals

`join` has no network, so the ticket carries up to 200 bytes of site names, and the council refuses whatever those miss. Folding the case
instead would have been kinder, but then `remove --site` and every comparison would have to agree on how.

## A sleep that seemed not to be noticed

Now and then `a_sleep_is_not_taken_for_contact` of `make test-networks` said that the ship had not noticed its dead link two minutes after waking. We suspected the
measure of the round trip. But the case said the same of a ship that did not answer at all, and an independent reader got that failure in 40 runs of 40 with a ship that was dead.
The runs were in the background, and the shell that began them exited while the ship was paused. That orphans the process group, and a paused process then gets `SIGHUP`.
Each peer now has a group of its own, and a wait that fails gives its last error. The earlier failures kept no such evidence, so that they had this cause is likely, and not proved.

The other 40 runs noticed within 20 ms, and showed [a real fault](bugs/brief-contact-is-forgotten.md).
