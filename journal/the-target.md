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
| Edits saved | | | 1,000,979 | 993,123 |
| Median delay | | | 1.2 s | 1.2 s |
| Resident memory, median peer and 99th percentile | | | 66, 94 MiB | 66, 92 MiB |
| `memory_multiple` | | | 0.87 | 0.87 |
| Peak disk, median and largest peer | | | 50, 194 MiB | 50, 194 MiB |
| Share of a core under load, median and busiest peer | | | 0.9%, 28% | 1.0%, 26% |

**All four failed their bounds on `delay_p99` and `peak_memory`, and passed every other gate.** The faults were a partition of the machines from about 431 to 461 s, and two power losses that began in the 20 s after it.
Some machines of the first run lost up to half their processor time to other guests, so the gain between the commits is not all the code's.

- **Delay.** Edits that were made during an outage are 5.5% of the pairs, and their median is over the bound by itself. A hundred ships hand them in at 420 s, into the surge, and the first hub fails at 425 s. We have not split that wait into its parts, and tried no other design.
- **Memory.** In the first run a hub's gateway peaked at 192 to 205 MiB, and its shipmate, with the same documents and no children, at 87 to 103. Program text is 21 MB of each.
  To fit 128 MiB a child may cost a third of what it does. Slimmer coders cannot give that, since they are only 0.4 MB of it.
  The next things to try are sharing a site's children between its two peers, and a profile of the heap at the peak: ours was taken under the ordinary load.

A later look at the third run found `delay_p99` at about 14 s in most windows from 20 s on, when only the removed ship was out. Its 10,000 edits are a hundredth of all, so we took its return for the cause. [A count of the pairs](#whose-edits-are-slow) later showed that it is the smaller of two.
A heap profile of a real hub with 40 such children, in a surge of 3,000 edits/s, found about 450 kB for each, of which 380 were coders. The rest of the 1 MB did not show at that size.

## The simulated runs

| Scenario | Product | How far it came |
|---|---|---|
| `many-ships` | d8b544b4 | The end, in 26 minutes of processor time and 16.7 GB. It failed, as above. |
| `many-ships` | c4329efd | Stopped at minute 4.9 of 10, to free the machine. So the slimmer coders' gain is reckoned and not measured, and a coder for seals has since added 39 KB to a link. |
| `target` | 5cb7949c | 32.0 GB at the end of the load. Stopped at 36 GB when cleanup began, after 65 minutes of processor time. |
| `target` | c4329efd | Stopped at minute 7.9, to free the machine. It had 27.0 GB, where the first had had 30.2. |
| `target` | b400a554 | The end, in 55 minutes of one core, with 28 GB under load and 37 GB at the cleanup. `delay_p99` was 2.1 s. It failed on its largest heap, 142 MiB, and passed every other gate. The removed ship's edits took 16 s, but are under 1% of the pairs. |

Between 5cb7949c and c4329efd, the catalog began to grow by an eighth instead of doubling, and the simulator to give freed pages back after a second. Their shares are not known. **The simulator does not hold `target` in 32 GB.**

## Again, with hubs that share a coder

Our machine's disk holds neither fleet, so two questions need more machines:

1. With [hubs that share a coder](one-coder-for-a-hub.md), does `headroom-steps.toml` hold more than 4,000 edits/s on eight hosts of four cores, and does the fleet recover? d614c6e3 runs on eight others at the same time.
2. On those 16 hosts, what are `target.toml`'s `delay_p99` and largest peer, does it pass every other gate, and whose edits are the slowest hundredth?

Each ran once, at 799f2bb8. The lab kept up in all three runs.

### Still 4,000 edits a second

A short compression took from 0.5 to 1.3 s on the 16 hosts, so we dealt them into two sets of about equal speed. Each build ran under its own lab.

| | d614c6e3 | 799f2bb8 |
|---|--:|--:|
| `all_p99` in the worst 5 s, at 2,000 edits/s | 0.65 s | 0.51 s |
| At 4,000 | 2.2 s | 0.8 s |
| At 6,000 | 6.5 s | 141 s |
| `delay_p99` in the worst 5 s, at 6,000 | 6.5 s | 13.5 s |
| Cores that the peers took at 4,000 | 19.2 | 20.7 |
| Share of a core under load, busiest and median peer | 19%, 2.8% | 12%, 3.2% |
| Median delay over the whole run | 5.9 s | 11.3 s |
| `save_p99` | 9.5 s | 8.2 s |
| Bytes an edit | 3.62 | 3.18 |
| Edits rejected, of 2.1 million | 484 | 8,067 |
| Largest peer | 231 MiB | 228 MiB |
| Open pairs not shown 150 s after the load | under 1% | 13% |
| Idle cores in the last 5 s, of 32 | 8.9 | 0.2 |

**Both hold 4,000, both runs failed, and past that rate the newer is still worse.** The older was near the end of its catching up. The newer still took every core, and one peer counted 5,228 documents left to fetch, in a fleet of 2,000. Neither was seen to recover.

We had guessed that the relay was the limit. The busiest peer now takes a third less, and 4,000 is held with more ease. But all peers together take 8% more at that rate, and at 6,000 the busiest host is full.
So on these hosts the limit is what an ordinary peer spends on an edit. That, and the cost of catching up, are the next things to profile.

Three hosts of the newer had not finished their last look after two minutes, and were stopped, so its texts were not all checked. They were idle, with four peers left, each the first of its site. f29053ab's run had the same symptom, and d614c6e3's did not.
**Whether the lab or the peer hangs is not traced.** The newer's disks came within 173 MiB of full, and no log says that one ran out.

### The target

`settle` was 6 minutes, and the peers were idle 90 s after the load. No faults were done to the hosts. [Scale](../docs/scale.md) has the other figures.

| | f29053ab | 799f2bb8 |
|---|--:|--:|
| `delay_p99` | 14.3 s | 13.1 s |
| `steady_p99` | 9.7 s | 5.7 s |
| Edits made during their author's outage: median, 99th percentile | 6.8, 22 s | 4.7, 19.5 s |
| Largest peer | 198 MiB | 207 MiB |

**It failed its bounds on `delay_p99` and `peak_memory`, and passed every other gate.** Children with chosen folders share no coder, so that change could not help here.
By 620 s the seven gateways of hubs that stayed up had peaked at 168 to 206 MiB, and their shipmates at 87 to 93.

### Whose edits are slow

Of the 2,008 slowest pairs, the report puts 1,619 down to their author's outage, and 208 had no trouble at either end. It does not tell the removed ship from the hundred that came back.
So we picked the pairs out of the records with a script. It found all 200,609, but allows for neither stalls nor clock skew, so its counts of slow pairs are somewhat high.

| Made while away, by | Open pairs | Median | Over 6 s | From 13.1 to 22 s |
|---|--:|--:|--:|--:|
| The hundred ships | 11,561 | 4.7 s | 2,200 | 1,300 |
| The removed ship | 1,027 | 13.1 s | 1,020 | 590 |

**A quicker return alone would not meet the bound**, which allows 2,006 pairs over 6 s. Here the removed ship has only half a hundredth of the pairs. It heard of its removal at 491 s, and was a member again at 503 s.

The hundred came back at 420 s, and four fifths of their pairs were shown by 426 s, a second after the first hub lost power. The slow ones have many authors but few receivers: 97% went to two eighths of the sites, taken in turn, which we take for the children of `hub.2` and `hub.3`.
After that failure six hubs had to catch up, on 770 to 2,000 documents each. Only those two were still at it at 439 s. They ran on the two slowest hosts.
So the next thing to try is a cheaper way for a hub to fill its gaps when its parent fails. That is read from logs, and no experiment has confirmed it.
