# Had the repairs made the peak slower?

## The problem

With the log's copy, parity and the scrub in, three runs of `peak-short` on 600 **real** processes gave a `delay_p99` of 5.61, 2.62 and 2.51 s,
where 9923177 had 2.38, 2.40 and 2.38 s in turns with them. The simulator saw nothing: 2.2 s against 2.3. So we suspected the disk.

## What we measured

One virtual machine with 32 cores, whose host had other tenants, and one ext4 disk without a journal. These are all the runs. Each was cut
short, so it failed the gate on cleanup, and its figure is higher than a whole run's, since the hub's failure weighs more in it.

    driftline-lab run scenarios/peak-short.toml --mode real --duration 190s --settle 10s

| Real | Waited for the host's cores | `delay_p99` | `save_p99` | Written in the surge | Writes a second | Mean sync of a leaf |
|---|--:|--:|--:|--:|--:|--:|
| 9923177 | 24 s | 2.54 s | 28 ms | 197 to 211 MB/s | 32,000 | 1.7 ms |
| 7f75591 | 12 s | 2.47 s | 17 ms | 220 to 241 MB/s | 33,000 | 1.9 ms |
| With the presumed cut, below | 136 s | 2.77 s | 72 ms | 219 to 225 MB/s | 28,000 to 31,000 | 4.2 ms |
| The same | 2 s | 2.43 s | 13 ms | 220 to 234 MB/s | 33,000 | 1.2 ms |

**We did not find a fault, and four runs do not show that there is none.** The same binary gave 2.43 and 2.77 s in two runs back to back, and the
figures go in the order of the wait for the host. Eight traced leaves synced as often as before, about 11,600 times in all, and their syncs of the copy
took 0.2 s at most, all together. The new code does write a tenth more in the surge and a quarter more over the run, which is about the size of the copy. On a
host whose disk is already short, that may still tell.

## Where the slowest hundredth is

Nearly all of it waits for the hub that loses power. We traced its orphans, **simulated**:

| After the hub's loss | |
|---|--:|
| A new parent's welcome arrives | 2.65 to 2.8 s |
| Its subscription has arrived, 6.6 kB, and the orphan's own edits set out | 0.15 s later |
| The orphan's subscription, as large, has reached the parent | 0.55 s later |
| The first edits come down | 1.0 s later |

Most of each subscription is the held cut, which names 600 streams, and which both ends nearly always hold. Each of its five packets can also be
lost, for another second. So a parent now **presumes** that its child holds the same (`replication/presumption.rs`).

600 simulated peers, of which a hub's fail 8 s into a surge of 4,000 edits a second. Sampled pairs that took over 2.5 s, for five seeds:

| | | | | | |
|---|--:|--:|--:|--:|--:|
| Each end sends its cut | 4,802 | 4,186 | 4,553 | 5,112 | 4,702 |
| **The cut is presumed** | 4,801 | 4,017 | 4,302 | 4,793 | 4,333 |

On the whole of `peak-short`, simulated, one run each, `delay_p99` went from 2.19 to 2.14 s and `all_p99` from 4.5 to 4.3 s, for the same bytes. That is
a small gain, and smaller than the noise of a real run. A parent that waited to hear what its child holds would send less, but would hold up the
child's own edits for a round trip.

## Tried, and not kept

**Not writing zeros ahead of the log**, which would pay for the copy. Real, with commits of 7 kB and the copy, one run each:

| Written for each sync | ext4 without a journal, 600 writers | With a journal, one writer |
|---|--:|--:|
| **Zeros ahead** | 28.6 kB | 25.6 kB |
| A sparse stretch | 21.8 kB | 37.9 kB |
| `fallocate` | 21.8 kB | 30.1 kB |

With a journal, which is what laptops have, either also doubles the time of a sync. It would have suited the machine that we measure on, and nobody else.

**Spreading the peers' scrubs over their 30 s.** The last two real runs had that. It evened out the reads and left the writes as they were.

## Not built

A subscription that rides on the join would bring an orphan its first edits a whole round trip sooner, 0.8 s. But the parent would have
to take kilobytes from a peer before it has a session with it.

## Wrong guesses

- That the copy dirtied the file system's journal. This one has none. Each sync is three writes to the device, with the copy or without.
- That the presumed cut would gain a quarter of a second. The two subscriptions cross at the same time, so their costs do not add up.
