# Running the whole target

[`target.toml`](../scenarios/target.toml) has 1,500 peers at 750 sites, 10,000 documents and three years of past. It had never been run.

## How much one machine holds

The machine has 32 cores and 125 GB, and had 30 GB of disk free. One sixteenth of the fleet, 94 real peers, took 4.2 GB of files and 28 MB of private memory for each peer
before the first edit. In a fleet of 32, three minutes of load raised that to 47 MB of files and 32 MB of memory. So the whole needs at least 70 GB of files, which fit only in memory, and 48 GB beside them.
An idle machine might hold 1,200 peers, on a file system where a sync costs nothing and cannot be lost. This one had half its memory free, and at least three times more work than cores.

**The question that only more machines can answer:** do 1,500 real peers, with real syncs, keep `delay_p99` within 6 s and every peer within 128 MiB, and do they keep every edit when machines are partitioned and lose power at the peak?
A machine that we can borrow has 8 GiB of disk on which a power loss acts. That holds about 100 peers, so it takes 16 machines, and we gave each four cores.

## What the lab needed

A tenth of the fleet took 42 MB for each simulated peer, so the whole would have taken about 50 GB.

| Problem | Change | What it gained |
|---|---|---|
| Each simulated peer decoded and kept its own 1.6 million old streams. | The driver lends one decoded copy (`Config::decoded_archive`), found by the hash of the stored bytes. Each peer's heap is still charged for its own. Below 250,000 streams nothing is lent, so the fuzzer takes a real peer's path. | 16 MB and half a second for each peer. The whole still passed 22 GB before its set-up was over, and was stopped. |
| Each began with all 10,000 documents and dropped 9,000, of which it kept a record. | A simulated first disk is cut down to its folders before the start. | 18.4 GB at the end of the set-up. |
| The same on real disks: 165 MB for each peer. | A first disk is written for each choice of folders. | 44 MB. |
| A real peer's last look listed its 1.6 million streams in the record. | The record names the first cut, if the peer has all of it. | 275 MB of records, where there would have been some 20 GB (reasoned). |
| For each document the checker compared what each peer holds, stream by stream. | Equal holdings share their memory first. | That took a seventh of a run of 32 peers. 1,500 are now merged and checked in a minute of processor time. |
| In the product: the digest that comes with a ledger for a peer that was long away unpacked every claim. | It hashes their packed bytes. | It was 93% of a profile of the set-up, and about 30 ms for each such child of a hub. |

Simulated disks could have been founded as real ones are. But documents are then numbered differently on each, so their blobs differ, and 750 sites would keep 10 GB between them (reasoned).

## A hub's memory for each child

`many-ships`, whole and simulated at d8b544b4, had a `delay_p99` of 1.74 s, and failed with a `memory_multiple` of 5.02: one hub rested at 55 MiB, and 50 would pass.
A profile of the heap of a real hub, with 93 children and the target's documents, found 94 MB after half a minute of load. Old streams were 19 MB of it, and the links' coders 39 MB.

| For each child | Before | Change |
|---|--:|---|
| Guesses at letters, and odds for spelling them, for what the child sends | 96 KB | A map of the entries in use, until a fifth are. A child that has typed a few thousand letters on one link costs as much as before. |
| The index of the streams that the link has named | up to 35 KB | Two-byte slots, hashed by the stream in the slot: 6 KB. |
| The same tables for what it is sent, and all other odds | 170 KB | None. |
| The link's number for each of the fleet's documents | 57 KB | None. |

Neither change alters a byte on the wire. A table that begins small and doubles would be simpler, but does, and with that the history of every seed.

## Headroom

**The question:** how many edits a second do 600 real peers hold, against d614c6e3 on the same machines? That measures processors, and ours had more work than cores all day. Eight machines of four cores match its 32, and their disks just hold the fleet.

`headroom-steps.toml`, one run each, the older first:

| | d614c6e3 | f29053ab |
|---|--:|--:|
| `all_p99` in the worst 5 s, at 2,000 edits/s | 0.6 s | 0.7 s |
| At 4,000 | 2.0 s | 2.5 s |
| At 6,000 | 12.5 s | 143 s |
| Cores that the peers took at 4,000 | 19 | 21.5 |
| Median delay over the whole run, which goes on to 24,000 | 5.5 s | 29.6 s |
| Largest peer | 237 MiB | 292 MiB |
| Caught up 150 s after the load | no | no |

**Both hold 4,000, where the newer had to hold twice as much. Past that rate the newer is worse.** The delays at 6,000 include waits through the later steps.
We have not found why. Seals are a suspect: peers that are behind publish them, and one had 6,131 conflicts, and another 6,126 documents to fetch in a fleet of 2,000.

Both runs failed, since peers still lacked edits at the end. Neither shows whether the fleet would have recovered. In the newer, three hosts had not finished their last look after four minutes, and were stopped, so its texts were not all checked.
On the one that we looked at, a single peer was left. It was idle, and answered `status` and a read at once. That is not traced.

## The real runs

Each had 16 machines, and 12 minutes to settle in place of 25. Cleanup's work was over about two minutes after the load. The lab kept up in all four.

| | 5cb7949c | With faults | f29053ab | With faults |
|---|--:|--:|--:|--:|
| `delay_p99` | 23.4 s | 33.3 s | 14.3 s | 31.1 s |
| `steady_p99` | 16.1 s | 29.5 s | 9.7 s | 31.5 s |
| Edits made during their author's outage: median, 99th percentile | 7.2, 35 s | 6.4, 40 s | 6.8, 22 s | 6.4, 28 s |
| `save_p99` | 324 ms | 398 ms | 167 ms | 185 ms |
| Largest peer | 209 MiB | 292 MiB | 198 MiB | 240 MiB |
| Pairs left out, since their ids came late | 6 | 8,634 | 0 | 8,720 |

**All four failed their bounds on `delay_p99` and `peak_memory`, and passed every other gate.** The faults were a partition of the machines from about 431 to 461 s, and two power losses that began in the 20 s after it.
Some machines of the first run lost up to half their processor time to other guests, so the gain between the commits is not all the code's.

- **Delay.** Edits that were made during an outage are 5.5% of the pairs, and their median is over the bound by itself. A hundred ships hand them in at 420 s, into the surge, and the first hub fails at 425 s. We have not split that wait into its parts, and tried no other design.
- **Memory.** In the first run a hub's gateway peaked at 192 to 205 MiB, and its shipmate, with the same documents and no children, at 87 to 103. Program text is 21 MB of each.
  To fit 128 MiB a child may cost a third of what it does. Slimmer coders cannot give that, since they are only 0.4 MB of it.
  The next things to try are sharing a site's children between its two peers, and a profile of the heap at the peak: ours was taken under the ordinary load.

## The simulated runs

| Scenario | Product | How far it came |
|---|---|---|
| `many-ships` | d8b544b4 | The end, in 26 minutes of processor time and 16.7 GB. It failed, as above. |
| `many-ships` | c4329efd | Stopped at minute 4.9 of 10, to free the machine. So the slimmer coders' gain is reckoned and not measured, and a coder for seals has since added 39 KB to a link. |
| `target` | 5cb7949c | 32.0 GB at the end of the load. Stopped at 36 GB when cleanup began, after 65 minutes of processor time. |
| `target` | c4329efd | Stopped at minute 7.9, to free the machine. It had 27.0 GB, where the first had had 30.2. |

Between those two, the catalog began to grow by an eighth instead of doubling, and the simulator to give freed pages back after a second. Their shares are not known. **The simulator has not been seen to hold `target` in 32 GB.**
