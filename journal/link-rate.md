# A fixed window, or an adaptive rate

## The problem

A ship that is back has seconds' worth of catching up to do, so a slow start would be most of its delay, and a controller
that backs off at each loss never fills a link that loses 1% anyway. Both argue for sending at the configured rate. But a
satellite link often delivers less than it was sold as, and then its two-second queue fills and live edits wait in it.

## Options

Both pace at the configured rate from the first packet.

- **Fixed**: a window of 1.25 round trips, plus the time that an acknowledgement may be held (commit 27d1336).
- **Adaptive**: when our packets wait over 200 ms in a queue, or a third are lost twice running, drop to what was delivered;
  otherwise gain an eighth each round trip, up to the configured rate.

A minute of bulk on a link configured as 352 kbit/s, 700 ms and 1% loss unless stated; simulated, the slowest of five seeds
(`goodput` in `crates/protocol/tests/network`). Delay is the median, from queueing a message to its arrival.
Dropped packets are those that met a full queue.

| The link | Fixed: kbit/s | delay | dropped | Adaptive: kbit/s | delay | dropped |
|---|--:|--:|--:|--:|--:|--:|
| as configured | 319 | 0.70 s | 0 | 319 | 0.70 s | 0 |
| loses 5% | 304 | 1.29 s | 0 | 304 | 1.29 s | 0 |
| loses 20% | 258 | 2.19 s | 0 | 256 | 2.42 s | 0 |
| delivers 264 | 235 | 1.91 s | 0 | 224 | 1.03 s | 0 |
| delivers 176 | 155 | 5.85 s | 127 | 153 | 0.94 s | 17 |
| delivers 35 | 16 | 44.6 s | 908 | 32 | 1.70 s | 89 |
| a relay's, shared by six (0.5% loss each) | 319 | 1.16 s | 0 | 319 | 1.16 s | 0 |
| the same, delivering 176 | 137 | 14.7 s | 1,309 | 156 | 2.03 s | 70 |

## The choice

Adaptive, until it was [replaced](#finding-the-rate). It is the same when the configuration is right, and costs at most 5% of goodput when it is not, for a delay that
is about 2 to 26 times lower. The scenarios' links always deliver what they are configured for, so `peak.toml` cannot tell the two
apart, and we did not run both there.

## What failed

- Slowing down when a fifth of the packets were lost gave 152 kbit/s at 20% random loss, against 256 with no adaptation. The
  threshold is now a third.
- A session first noted its backlog before the shared uplink had been charged, so with a shared uplink it never saw one, and
  never slowed down.
- On 600 real processes, a slow disk passed for a slow link, and hub links fell to their lowest rate. The daemon now takes
  arrival times from the kernel (56086ec), and a session with no backlog slows down only if packets are lost as well. The
  simulator could not have shown this, since its peers are never busy.

## Finding the rate

All of the above took the configured rate for nearly right, and the link for our own. On a ship neither holds, and
[the measurements](streams-or-sessions.md) showed it. The controller in `session/congestion.rs` replaced it.

The hard part is that a delay can be our own queue, TCP's, or a longer route, and one sample cannot tell which. We considered
modes, with a test for each. Instead every cut is a trial: pause until our own packets are out, and take what delay remains
as the floor. A route and a stranger's queue then need no telling apart.

What it took to share with TCP, simulated behind a download on 352 kbit/s with a queue of 2 s:

| Each on top of the last | We get |
|---|--:|
| Trials, and growth by a sixteenth | 13 |
| Heed a loss also when the queue is the other's; grow by a packet each round | 25 |
| CUBIC's curve while the link is shared | 87 |
| Pause at only one overflow in eight | 119 |

**The model flattered us.** With a queue of 0.25 s it gave TCP half of the link, and a real kernel's TCP got 62 to 125 kbit/s in six
runs, where 88 is the least that we call fair. A trace showed why: we grew back to the rate that we had *sent* at, where a window
grows back to what *arrived*. With that changed, TCP got 94 to 167 in five runs.

**Sessions that share an uplink** took each other for TCP, and filled its queue. With six children on 176 kbit/s, pausing them together
(2bd02b3) left a median delay of 2.7 to 5.3 s over five seeds. Counting them as one transfer gave 2.0 to 3.0 s, and both together no
less, so the first went. The old controller had 2.0 s there.

**A narrow path** first shrank its packets after three losses. On 2 kbit/s that took 22 s, and a guest leaves its host after 20, so
the fuzzer found removed peers that never came home. Now what was lost goes again in small packets at once.

## A fall to a trickle

On real kernels, [an audit](audits.md#real-networks) saw a session keep its rate for two minutes after a fall from 352 to 2.4 kbit/s. Our guess was that each stall
wiped the evidence of loss. A trace showed more. While a trial waits for its answer, no other sign is read. The answer then came through our own
queue, so the cut was undone, that queue became the floor, and the window tripled. Three changes followed:

- **A collapse** (`session/collapse.rs`) is read from the spacing of arrivals, whether or not the session has stalled or a trial is pending. Stalls are handled as before.
  At first it also fired behind TCP's bursts in a queue of 30 s, and our share of 88 kbit/s fell from 25 to 19. So it must last a quarter of the others' queue.
- **The peak** after a cut for delay is five fourths of what arrived. It was up to twice that if the link seemed shared, as any route of over 800 ms does.
- **A window in use** passes its widest so far only by the bytes that arrive.

| Simulated; kbit/s, or the longest delay | Before | Now | If a window never widens faster than bytes arrive |
|---|--:|--:|--:|
| Sent in the two minutes from 50 s after a fall from 352 to 2, with a queue of 60 s | 41.8 | 2.3 | 2.0 |
| From 352 to 88, we get | 75 | 80 | 81 |
| From 20,000 to 88 | 146 s | 100 s | 60 s |
| From 352 to 2 | 845 s | 617 s | 522 s |
| The same, with a queue of 10 s | 1,168 s | 425 s | 425 s |
| On 88 beside TCP, with a queue of 30 s, we get | 25 | 25 | 15 |

The last column is commit 79b1dfa. It lost for its last row: beside TCP
the window has to follow the floor at once. No rule for the window can remove the wait, since the stream is in order and a round trip's worth has set out before
anything is known. That took [a second stream](priority.md).

On real kernels the rate now falls to 2 kbit/s within 20 s, in two runs, though in the one that ran long enough an edit still took 410 s ([17 to 48 s](priority.md#the-steep-failover-on-real-peers) since the second stream). After a fall to 88 it swings between about 70 and 110, where the audit saw 55 and 140. But if the fall
comes at a bad moment, the first minute is no better than it was, and in two runs of four it was worse. Simulated `peak-short` went from 2.21 s and 3.53 bytes to 2.20 s and 3.52.

## A share that hung on five bytes

Five more bytes in a welcome took our share beside a joining download from over 88 kbit/s to 60. The test's three seeds had hidden how much
depends on the moment at which the download joins, since they hardly move it. So we tried twenty moments (**simulated**, on 352 kbit/s).

| Our share in kbit/s | Least | Median | TCP's least |
|---|--:|--:|--:|
| As it was | 42 | 105 | 163 |
| A queue on a shared link reduces the rate to no less than 1.2 times what arrives | 67 | 105 | 163 |
| **On a shared link the rate grows until the whole tolerated queue is used, and not half** | 99 | 134 | 149 |
| Both | 90 | 140 | 172 |

We first blamed two deep reductions during TCP's slow start, but softening those changed little. The cause was that we stood still for half of
each of TCP's cycles. A short queue does not count as shared, so TCP keeps its part there. Behind a queue of 30 s on 88 kbit/s, either side can still fall just
under a quarter, in about one start of ten.

## Overshooting a short queue

On a real kernel, with a queue of 0.25 s, a later run gave TCP 71 of 352 kbit/s. So five runs had been too few. A trace showed our rate go from 325 to 452 kbit/s in one
round while the queue was filling. A window that follows CUBIC's curve slows down by itself as the round trip grows, and a rate does not. TCP then fell to 30 or 60 kbit/s
for ten seconds and more. We also ignored some losses, since TCP's bursts passed for jitter.

The real figures are over the 40 s from 80 s on. The model's TCP is a harder rival, and there it is we who must get 88.

| kbit/s | TCP, **real**: least, median (runs) | We, **simulated**: least and median of 40 starts |
|---|--:|--:|
| 2195ced | 70, 109 (10) | |
| 99eefee | 66, 133 (10) | 95, 115 |
| Heed those losses | | 70, 94 |
| Cut to four fifths of what arrived | | 81, 96 |
| Both | 138, 168 (10) | 71 in the test |
| While the queue fills, grow by a sixteenth | 127, 166 (14) | 87, 104 |
| The same, by 2,000 bytes a second | 124, 171 (14) | 93, 104 |
| **The same, by a sixteenth or a segment, whichever is more** | 140, 164 (14) | 108 in the test |

The first two remedies give way at any share, and so trade one unfairness for the other. The last three mostly hold back whoever is ahead. Only the last was committed.
It costs 5% of an empty link that has 300 ms of jitter: 286 kbit/s for 301, simulated.

## A hub that is no hub

The plan makes hubs of the sites that claim the highest rates, so ten thin sites that are told 20 Mbit/s take over `peak-short`'s
whole tree. No controller helps with that, and a session cannot tell which of its ends is slow: a true hub beneath a false one sees
352 kbit/s as well. So such a site gauges its own uplink (`network/gauge.rs`), and the roster records a slow one. That happens in the
fleet's first minute, which a scenario does not measure. A hub that fails over later is found out within ten minutes.

| `peak-short`, simulated, one run each | `delay_p99` | `bytes_per_edit` |
|---|--:|--:|
| Before (28d556f) | 2.19 s | 3.45 |
| As written | 2.12 s | 3.54 |
| The thin sites told nothing | 2.31 s | 3.54 |
| Ten stations told 20 Mbit/s | 2.30 s | 3.56 |

Two runs of nearly the same code gave 2.1 and 2.4 s as written, so differences of that size are noise.

With [the fitted tree](fitting-the-tree.md) (46d53aa), and ten ships in place of the stations, the last three rows are 1.97, 1.99 and 2.31 s, at 3.49, 3.48 and 3.50 bytes.
At ef02a82 they are 1.97, 1.98 and 1.94 s.
