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
to take kilobytes from a peer before it has a session with it. [An early join](an-early-join.md) has since saved that round trip, in both directions.

## Where the bytes went

After links had learned to find their rate, 600 real peers sent 3.83 to 3.92 bytes an edit on `peak-short`, against about 3.67 just before. Simulated,
the same change costs 0.08. So we suspected the transport, which only real peers have, and captured every packet between sites, before (d85c549) and after (7820241).
Each cell is one run with `peak-short`'s kinds of fault, on a very busy machine, with two peers a site. The captures include set-up, and `bytes_per_edit` does not.

| Before → after | 18 sites, 105 s | The same, all peers on one core | 120 sites, a twentieth of the load, 210 s | 120 sites, full load, 110 s |
|---|--:|--:|--:|--:|
| `bytes_per_edit`, simulated | 4.56 → 4.65 | | 16.7 → 17.2 | 3.74 → 3.82 |
| `bytes_per_edit`, **real** | 4.68 → 4.75 | 4.90 → 4.91 | 17.4 → 17.5 | 4.36 → 4.41 |
| Handshakes and echoes, MB | 0.66 → 0.56 | 0.84 → 0.65 | 5.39 → 4.39 | 7.53 → 5.16 |
| All other packets, MB | 8.62 → 8.80 | 9.00 → 9.15 | 29.1 → 30.0 | 98.1 → 99.9 |
| The same, thousands | 27.2 → 28.0 | 20.6 → 24.2 | 236 → 236 | 184 → 195 |

Only the first column's runs passed. The others ended before cleanup had. In the last, old and new, real and simulated, some sites were also still behind
at the end, six in the new real run and two in the old. Those four, and the old code on one core, also missed the gate on memory.

**We did not reproduce the loss**: real peers sent 0.1 to 1.5% more, which is less than the simulator says. What these runs do show:

- **Dialling is not the cause here.** Handshakes and echoes together cost 15 to 31% less than handshakes did. The lab's peers send no multicast DNS, and tunnels are not counted.
- **Two things in the protocol add up to nearly all of the rise**, by arithmetic. Each acknowledgement has 4 more bytes, for the receiver's clock and count: 0.8 MB in the last column.
  And there are more packets, at 71 bytes each, now that one holds 1,150 bytes and not 1,350: another 0.8 MB.
- **Real peers exceed the simulator by as much before as after**: by 0.1 bytes an edit in the first column, and 0.6 in the last, where `save_p99` was nearly half a second.

**Only suspected:** that late peers now send more packets. A session whose acknowledgement is overdue, or that resends after one large loss, cuts its packets to 480 bytes,
and a peer that waits for a core looks like that. On one core there were 17% more packets, against 3% otherwise, though hardly more bytes. Nor do we know
that 7820241 still has fcb2790's figure with 600 peers: congestion control changed in between.

**Proposed, and not built.** First repeat the 600 on the newest code, with a count of the packets that were cut small. Then send the clock and count only when
the other end has a backlog, cut small only the probe and not all that follows it, and let a session go back to 1,350 bytes once a packet of that size has arrived.
The first and last would win back about 0.8% each. That alone does not bring 8.6% under 5%.

## Winning it back

We first counted what the bytes are for. Simulated `peak-short` with one peer a site, of 125 MB that the peers still running had sent: 71 payload, 29 headers, 20 parities
and repeats, 4 probes and lone acknowledgements, and 1 all else. So we did other things than we had proposed.

| | Saves | |
|---|--:|---|
| [Even packets](link-loss.md#even-packets), for narrower parities | 2.9%, simulated | Kept |
| [QUIC's own acknowledgement](transport.md) on one packet in two seconds | 6 bytes a packet: 1.8%, by arithmetic | Kept |
| Cutting only probes small | Not measured by itself | Built, and taken out with no gain shown. A late acknowledgement is rare, and may mean a trickle |
| The clock and count only with a backlog | 1.1% at most, by arithmetic | Not built. A failover is read from them while there is none |
| Packets of 1,350 bytes | 0.8% at most | Not built. It needs path discovery in the transport too |

**The processor's time was not won back.** We profiled real leaves under the peak's load, where each takes 0.9% of a core. Syncs are 11% of that, waking 8%, and no
function of ours over 3%. In a small fleet the lab's own questions take a fifth, since its sample of pairs has a fixed size, so we shrank the sample for this.

These are all the runs of 600 **real** processes, in their order, on a virtual machine of 32 cores that ran nothing else. Its host had other tenants.

| | Waited for the host's cores | `delay_p99` | `save_p99` | `bytes_per_edit` | Processor | |
|---|--:|--:|--:|--:|--:|---|
| 9923177 | 58 s | 2.28 s | 20 ms | 3.57 | 3,333 s | |
| 5b7f956 | 2,417 s | 10.8 s | 623 ms | 4.35 | 3,604 s | |
| 9923177 | 24 s | 2.33 s | 8 ms | 3.57 | 3,060 s | |
| 5b7f956 | 21 s | 28.1 s | 35 ms | 4.16 | 3,952 s | **Failed** |
| 9923177 | 458 s | 120 s | 120 ms | 3.74 | 3,888 s | **Failed**, with markers gone too soon |
| 5b7f956 | 174 s | 2.25 s | 165 ms | 3.51 | 3,656 s | |

In the fourth, the machine's wall clock jumped ahead of its uptime. Peers take that for a return to a snapshot, and start afresh from their disks, and
the lab fails a run in which a socket closes unasked. We saw only the end of its list of failures. **Three of the six were disturbed, so this series shows little.**

## After the second stream and the fitted tree

All the runs of 600 **real** processes again, in their order, on the same kind of machine.

    driftline-lab run scenarios/peak-short.toml --mode real

| | Waited for the host's cores | `delay_p99` | `save_p99` | `bytes_per_edit` | Processor | |
|---|--:|--:|--:|--:|--:|---|
| 9923177 | 297 s | 2.40 s | 75 ms | 3.61 | 3,534 s | **Failed**; we did not keep the reason |
| 46d53aa | 505 s | 2.36 s | 176 ms | 3.85 | 3,728 s | |
| 9923177 | 82 s | 2.39 s | 9 ms | 3.54 | 3,115 s | |
| 46d53aa | 134 s | 2.41 s | 138 ms | 3.79 | 3,552 s | |
| 9923177 | 17 s | 2.32 s | 21 ms | 3.54 | 3,072 s | |
| 46d53aa | 31 s | 2.10 s | 67 ms | 3.77 | 3,427 s | |

By the medians the delay is the same, 2.36 s against 2.39. But **bytes are 7% up, where 5% is allowed**, the processor's time is 14% up, and saving is slower in each pair.
The simulator has 3.49 bytes for the same commit.

A second series had 8715f52, from the unmerged work on markers. All six passed, and none waited over 71 s for the host.

| In turns | `delay_p99`, s | `save_p99`, ms | `bytes_per_edit` | Processor, s |
|---|--:|--:|--:|--:|
| 9923177 | 2.35, 2.37, 2.37 | 9, 31, 38 | 3.55, 3.54, 3.55 | 3,442, 3,087, 3,129 |
| 8715f52 | 2.23, 2.22, 2.17 | 37, 19, 18 | 3.76, 3.75, 3.74 | 3,410, 3,372, 3,548 |

## Wrong guesses

- That the copy dirtied the file system's journal. This one has none. Each sync is three writes to the device, with the copy or without.
- That the presumed cut would gain a quarter of a second. The two subscriptions cross at the same time, so their costs do not add up.
