# Where the time goes at full size

**`target.toml` misses its bounds, and a hub's one thread is why.** For a minute it computes or waits for a core nearly all the time, while disks and links idle.

All runs are of **real** peers, on virtual hosts with four cores and 16 GiB. Each host had 94 peers, and lost 0 to 80% of its time to other guests. Each row is one run.
`driftline-lab merge --details` and `rigs/time_spent.py` made the tables. Computing and waiting for a core are the kernel's counts for the peer's own threads. "On disk" is the share of looks, two seconds apart, at which any of its threads waited for one.

## The questions

One machine holds neither 1,500 real peers on real disks nor 600 on a fast clock. Its slice, `hub-of-93`, failed at 5d386a62 with three times more work than cores, which says little. So these needed more machines:

1. Does `target.toml` pass with a `delay_p99` of 4 s and 128 MiB? In which phase, on which peers and on what does its time go? Sixteen hosts of four cores are the fewest whose disks hold it.
2. Does it keep every edit when the hosts are split for 30 s at the peak, and two lose power? Are delays under 4 s within 20 s?
3. Do 600 peers pass three scaled days at 40 edits a second, in one hour? At 16 a second they took 132 cores.
4. What breaks with 3,000 peers on the sixteen hosts?

The runs under [other limits](#other-limits) were added later, on hosts that were waiting for the next build.

## The limit

| An edit | Limit | How it is counted |
|---|--:|---|
| Between two ships in contact | 0.9 s | Two thin links of 0.35 s, and up to four ends of fast ones |
| After an outage | 2 s | A probe and its answer, the path, and about a second of bytes at 40 kB/s |
| From a removed ship | 4.5 s | Four round trips, and 50 kB |
| **`delay_p99` of the whole** | **2 s** | A tenth of the pairs wait out an outage. The simulator, which has no processor time, once gave 2.1 s. |

A hub that only copied bytes to 93 children would take about 1% of a core in the surge: five packets each way for a child, at 5 µs each, and a wake for each.

## The first table, at 5d386a62

**`delay_p99` was 23.8 s, twelve times the limit.** At 390 s the rate goes from 1,000 to 4,000 edits a second. At 420 s a hundred ships return, and at 425 s a hub loses power. At 490 s the removed ship returns.

A peer has finished a phase when it has shown all its sampled edits of that phase. Its figure is the delay of its slowest, in seconds.

| Phase | Limit | Median edit | Slowest 1% | Half the peers | 90% | The last | Tail | Save: median, slowest 1% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm, to 390 s | 0.9 | 1.2 | 2.3 | 1.8 | 3.7 | 10.6 | 6.8 | 0.00, 0.18 |
| Surge, to 420 s | 0.9 | 1.3 | 3.2 | 1.7 | 3.0 | 7.6 | 4.6 | 0.00, 0.26 |
| Return and failure, to 450 s | 2 | 4.4 | 32.4 | **23.2** | 32.8 | 42.9 | 10.1 | 0.00, 2.0 |
| Rest of the surge, to 480 s | 0.9 | 2.9 | 8.6 | 4.9 | 7.3 | 14.0 | 6.7 | 2.0, 2.8 |
| Removed ship, to 720 s | 4.5 | 1.3 | 14.2 | 2.8 | 4.8 | 18.5 | 13.7 | 0.00, 2.1 |

Shares of the time, for the median site. They are of the whole phase, since edits never stop coming. Disk and link work beside the thread.

| Phase | Peer | Computing | Waiting for a core | Waiting for input | On disk | Uplink in use |
|---|---|--:|--:|--:|--:|--:|
| Calm | Hub | 13% | 11% | 75% | 2% | 3% |
| | Ship | 0.9% | 5% | 94% | 1% | 0.6% |
| Surge | Hub | 25% | 26% | 47% | 0% | 5% |
| | Ship | 1.3% | 8% | 91% | 0% | 0.9% |
| Return and failure | Hub | **39%** | **32%** | 28% | 0% | 12% |
| | Ship | 1.5% | 9% | 89% | 0% | 1.2% |
| Rest of the surge | Hub | **52%** | **35%** | 7% | 0% | 19% |
| | Ship | 1.7% | 12% | 86% | 0% | 1.1% |
| Removed ship | Hub | 21% | 14% | 60% | 1% | 5% |
| | Ship | 1.1% | 6% | 93% | 1% | 0.6% |

**Why the last were last.** All of the slowest hundredth fell in the return. Three quarters of it was between peers that were in reach, and no host received over 18% of it. Half of all peers waited 23 s. So it was no tail of a few slow machines: ships waited for their hubs, which were busy.
We therefore [gave each hub less to do](a-hub-and-its-children.md), and [less to hold](resident-memory.md).

## After those changes

This is the run at f6d0a51f, with a `delay_p99` of 15.5 s.

| Phase | Median edit | Slowest 1% | Half the peers | 90% | The last | Tail | Hub: computing, waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 1.2 | 2.1 | 1.8 | 2.6 | 16.9 | 14.3 | 13%, 9% |
| Surge | 1.3 | 2.6 | 1.8 | 2.5 | 5.4 | 2.9 | 26%, 21% |
| Return and failure | 2.6 | 19.2 | **7.2** | 17.6 | 27.4 | 9.8 | 44%, 29% |
| Rest of the surge | 1.5 | 3.8 | 2.2 | 3.0 | 7.8 | 4.8 | 37%, 24% |
| Removed ship | 1.2 | 15.6 | 1.9 | 2.9 | 18.4 | 15.6 | 14%, 10% |

Open documents now go first, so nine in ten of the slowest edits were saved out of reach. A hub computes no less than before.

## Every run of the target

`settle` was cut from 25 minutes to 6, and to 4 after the first three. "Priority" gives the hubs' threads `nice -15`, which stands in for a machine of their own. That is not the scenario as written.
"With faults" splits the hosts in halves for 30 s from about 430 s, and then cuts the power of two for 20 s, one of them a hub's. That time counts as delay.

| Code | Hosts | | `delay_p99` | `steady_p99` | Largest, median peer | Refused as `busy` or unanswered | Other gates |
|---|---|---|--:|--:|--:|--:|---|
| Must | | | 4 s | | 128 MiB | 0 | |
| 5d386a62 | A | | 23.8 | 22.3 | 246, 78 | 472 | Pass |
| 5d386a62 | A | Priority | 10.0 | 6.3 | 224, 78 | 0 | Pass |
| 5d386a62 | B | With faults | 35.3 | 30.1 | 286, 79 | 3,640 | Not seen: rejections filled the report |
| A draft of f6d0a51f | C | Four hubs profiled | 9.3 | 4.2 | 164, 55 | 0 | Pass |
| That draft | A | Priority | 7.8 | 4.0 | 154, 55 | 0 | Pass |
| f6d0a51f | C | | 15.5 | 6.0 | 166, 56 | 0 | Pass |
| b5f3b795 | A | | 22.0 | 22.5 | 195, 57 | 26,482 | Pass |
| b5f3b795 | D | With faults | 37.6 | 22.2 | 196, 56 | 6 | Pass |
| b5f3b795 | A | | 13.4 | 10.8 | 199, 57 | 13,658 | Pass |
| b5f3b795 | D | | 18.7 | 14.8 | 187, 56 | 649 | Pass |

One more run at 5d386a62 only served for profiles, and was stopped after the peak.

- **b5f3b795 is probably worse than f6d0a51f.** All three of its runs as written refused edits and took over 185 MiB, and none of the three before did. [That is not traced](bugs/the-target-refuses-edits-again.md). The builds were not run in turns.
- **The hosts decide much.** In the run of 22.0 s, three hubs' hosts lost 33 to 43% of their time to other guests from 420 to 480 s. Those hubs got a third of a core, and waited for one for over half of the time.
- **With faults, b5f3b795 lost nothing and showed no wrong text.** Edits were under 4 s again from 520 s, which is 42 s after the power came back. The must is 20 s. The removed ship returned in between, and took 38 s.

## What stands in the way

2,004 of the 200,400 sampled pairs may be slower than the bound. These were, in the best run as written (9.3 s):

| Edits | Pairs | Median | Over 4 s | Over 6 s |
|---|--:|--:|--:|--:|
| That the hundred ships bring back | 10,856 | 4.0 s | 5,588 | 1,797 |
| That they fetch | 9,009 | 2.5 s | 1,046 | 415 |
| Made in contact, from 420 to 510 s | 39,268 | 1.6 s | 2,702 | 678 |
| To and from the removed ship | 1,085 | 12.7 s | 1,050 | 1,036 |

1. **A hub codes each edit for each child, on one thread.** Coders are 42% of its time at the peak, a third of that for seals, and the rest of the profile is flat. It takes 26% of a core in the surge, against a limit of 1%. Meanwhile its shipmate has no children. Next we would share a site's children between its peers, or code on several threads.
2. **The removed ship takes half of the allowance by itself,** even with priority. Its log shows 4.3 s until its gateway is admitted, 3.8 s more for the other laptop, and 5.8 s until it is a member. Admitting a crew in one epoch is the first thing to try.
3. **Memory.** In that run a hub has 114 MiB before the surge, 150 to 165 at the peak, and 132 at rest afterwards. Its shipmate has 89. A child costs an encoder and a decoder, 0.45 MiB, so this design cannot go far under 130.

## Three scaled days

`three-days.toml` at 5d386a62, without the destroyed host, on a clock 80 times as fast, with four hours to settle. So every peer has an eightieth of a processor. **All three runs failed.** At ce6d982 it passed, at 16 edits a second and 150 times.

| Edits a second | Hosts | |
|--:|---|---|
| 40 | 40, with 164 cores | Authors were being slowed by hour 3. Stopped. |
| 25 | 43, with 188 cores | [The fleet fell apart at about hour 9](bugs/a-fast-clock-and-many-markers-part-the-fleet.md), and had not recovered by hour 24. Stopped. |
| 5 | 30, with 136 cores | 1,378,841 edits, 20,352 of them anchored anew, and 105 MiB. It held for 73 hours. [The vessel's return then took 6.4 hours](bugs/a-long-return-stalls-on-a-fast-clock.md), and ended just before the run. |

At the end of the last, markers were left, seals had not reached everyone, and one peer of 600 lacked a saved edit of the vessel's. The lab did not keep up, and 23 of its hosts began a moment late.

## Other limits

| Scenario | Code | Hosts | Result |
|---|---|---|---|
| `thousand` | 5d386a62 | 16 | **Passes** with 3,060 peers and 87 MiB. `delay_p99` is 23 s, where 450 hosts once gave 1.8. The hosts were 77% busy, a hub waited for a core six times as long as it ran, and the lab did not keep up. |
| `peak-short` | f6d0a51f | 8 | **Passes**, at 8.2 s and 115 MiB. With a disk for every 75 peers, none waits for it. The hosts are 89% busy when the hub fails. |
| `hub-of-93`, four runs at once | f6d0a51f | 4 each | 2.8 s and 111 MiB: **passes**. 2.4 s and 110 MiB: markers were left after its 30 s. 4.7 s and 120 MiB, and 5.9 s and 121 MiB: 5,552 and 3,880 edits were refused, where a hub waited for a core for half of the surge. A ship takes 51 MiB. |
| `headroom-steps` | f6d0a51f | 8 | **Fails.** It holds 2,000 edits a second, and not 4,000, at which the hosts are 92% busy. Earlier builds held 4,000 on other hosts of this size. The largest peer stayed at 156 MiB, where it had been 228, but the fleet had not caught up 150 s after the load. |

In the last, one host again did not finish its last look. Its one remaining peer was idle, and listed its documents at once. That is still not traced.

## Wrong guesses

- That the slice would show what matters. `hub-of-93` has few seals and short queues, and its hub took 161 MiB where the target's took 246.
- That a report without a loss in it had none. Fifty rejections, or fifty seals in flight, filled it. It now lists at most five of each.
