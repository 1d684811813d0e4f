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

Adaptive. It is the same when the configuration is right, and costs at most 5% of goodput when it is not, for a delay that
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
