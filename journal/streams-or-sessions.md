# QUIC's streams, or our own sessions

## The problem

On real kernel networking, one TCP download left a session 10 of 352 kbit/s, a ship that was told 20 Mbit/s flooded its
backup of 88, and a tunnel's MTU stopped everything. All of that lay in code that we had written ourselves, and had never
measured against a library's. `quinn-proto` has streams, two congestion controllers and a search for the MTU, and we link it anyway.

## Options

First the link model got a queue of any depth, an MTU and a CUBIC transfer. It then showed the real faults almost to the
figure (14a24c0). On that model we built the same link as one QUIC stream each way (9e14a95, `tests/network/streams.rs`).

Quinn was tuned as a user would: a first window of 32 kB, no idle timeout, large flow-control windows, and pings every 100 ms
from a silent end. It ran with its usual acknowledgements and with one for every nine packets, and each cell has the better of
the two. This compares two ends and one link. We did not put whole peers on streams, so "typing" stands in for `peak-short`.

All figures are simulated, the median of three seeds, in kbit/s of messages. Times are from queueing a message to its arrival,
the median unless stated. Links have 352 kbit/s, 700 ms and a queue of 2 s unless stated. "Before" was told 352, and "now" nothing.

| | Sessions, before | Streams, CUBIC | Streams, BBR | Sessions, now |
|---|--:|--:|--:|--:|
| 1% loss | 321, 0.7 s | 305, 1.5 s | 299, 3.0 s | 313, 0.7 s |
| 5% loss | 308, 1.0 s | 131, 1.1 s | 304, 5.7 s | 290, 1.3 s |
| A queue of 30 s | 323, 0.6 s | 333, 44 s | 302, 1.9 s | 323, 0.7 s |
| 2 kbit/s, a queue of 30 s | 0.1 | 1.9, 88 s | 1.8, 29 s | 1.9, 120 s |
| 20 Mbit/s, 1% loss | 320 | 2,673 | 16,711 | 17,385 |
| 100 Mbit/s | 324 | 94,407 | 94,418 | 90,597 |
| 88, told 20,000 | 0 | 83 | 76 | 73 |
| From 88 to 20,000 | 324 | 19,040 | 18,882 | 18,417 |
| From 50 to 700 ms | 15 | 353 | 214 | 319 |
| Beside a download: we, and TCP | 7 and 344 | 130 and 217 | 259 and 53 | 105 and 238 |
| The same, a queue of 0.25 s | 248 and 88 | 171 and 143 | 221 and 70 | 112 and 227 |
| TCP fills the other direction | 9 | 326 | 353 | 300 |
| The MTU falls to 1,280 | 2 | 336 | 323 | 319 |
| The MTU falls to 576 | 1 | 0 | 2 | 273 |
| Typing, 1% loss: p99 | 0.79 s | 1.32 s | 1.10 s | 0.79 s |
| Its traffic, both ways | 38.2 | 30.8 | 35.9 | 38.6 |
| An idle link's traffic | 0.06 | 0.10 | 0.10 | 0.06 |

After an outage, with typing under way; the median and the worst of 21. These sessions are those from before, and
[today's](../docs/network.md#figures) resume as fast.

| | Sessions | Streams, CUBIC | Streams, BBR |
|---|--:|--:|--:|
| A fresh message, after 3 s out | 0.9 s, 1.0 s | 2.1 s, 8.2 s | 1.2 s, 2.0 s |
| After 30 s | 0.9 s, 1.0 s | 3.7 s, 57 s | 1.3 s, 1.3 s |
| 80 kB of backlog, after 30 s | 3.3 s, 3.5 s | 9.3 s, 63 s | 3.4 s, 11 s |
| A fresh message, after 20 minutes | 1.0 s, 1.0 s | 5 min, 29 min | 21 min, 33 min |

The last row is not quinn's best. Our pings fill its window, and then only its timer sends, which has backed off. A user would
dial again, for at least two more round trips. We left out the runs in which, at 20 Mbit/s, CUBIC overflowed the queue so badly
that quinn closed the connection, with "too many gaps in stream buffer".

## The choice

Sessions stay, with [a new controller](link-rate.md#finding-the-rate). Streams beat the old one on every awkward link, and that set the bar.
But `delay_p99` is decided in the seconds after an outage and by single losses, and there sessions win. Neither of quinn's
controllers would do alone: CUBIC fills any queue and gives up a lossy link, and BBR starves TCP and often sent two or three times what the link took.

Streams are better at three things. Typing costs up to a fifth less, since they send no parities. They fill a fast link 4% better,
with larger packets. And BBR keeps a shorter queue at 2 kbit/s.

From quinn we took the packet size: 1,200 bytes, which QUIC needs of any path. We did not take its search upwards. Our packets
of 1,350 gave 323 kbit/s and those of 1,150 give 319, which is not worth a mechanism.
