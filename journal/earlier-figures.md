# Figures that the manual once gave

The manual gives figures only for the present version. These were measured on earlier code, and nobody has repeated them all. They are as the manual had them.

## A steep failover

Edits waited behind an open document's own catch-up for up to 100 s from 20 Mbit/s to 88 kbit/s, and ten minutes from 352 to 2 (simulated). Behind any other catch-up they took
under a minute in simulation, and a document that was not open waited eight minutes.

## The council, alone

In [its harness](../docs/council.md#how-it-is-checked) (simulated: 9 peers at 3 sites, round trips of 1.4 to 2 s, 2% of messages lost outright, 200 seeds):

| Seconds from | Median | Worst |
|---|--:|--:|
| founding to the first leader | 12.6 | 35.8 |
| the last edit to all of it being stable everywhere | 35.9 | 65.7 |
| losing the leader to a new one, if the tree notices at once | 6.9 | 9.2 |
| the same, if it never notices | 21.3 | 49.2 |
| a voter's restart to the next leader | 9.5 | 26.7 |
| asking for a lost voter's removal to its agreement | 6.1 | 23.2 |

## Real networks

From `make test-networks`.

| Real, on 352 kbit/s and 700 ms unless it says otherwise; one run | |
|---|--:|
| Joining: by UDP, inside WireGuard without ICMP | 3.8 s, 4.5 s |
| Joining: by port 443 alone, through tinyproxy | 14 s, 16 s |
| UDP is blocked: to the next edit by TCP; and back once it passes | 26 s; 4 s |
| 100 kB pasted, and a short edit, through the proxy | 3.6 s, 0.9 s |
| The link falls to 2 kbit/s during an import: the slowest of eight edits to an open document | 26 s |
| An edit after a restart, among 16 ships with the default settings | 7.2 s |
| The same behind 30 s of mail, on 22 kbit/s | 114 s |
| An edit after an outage through which the modem held the dials | 14 s |
| Shipmates that start at new addresses; that lose IPv4 while they run | 0.1 s; 17 s |
| An edit reaches an idle laptop that has just moved | 5.4 s |
| After an hour alone, with four hubs to try: a day's traffic, on IPv4, from ten minutes of it | 1.8 MB; 1.9 if it started alone |
| Then, from the link's return to an edit ashore | 1.5 s; 4.6 if it started alone |

## The peak

One run each, in full, and all passed every gate. Floors are arithmetic, explained below.

    driftline-lab run scenarios/peak.toml [--mode real]

| | Must reach | Goal | Floor | Real, one machine, ce6d982 | Simulated, 634a91c | Real, [120 machines](runs-at-scale.md), 4006dcc |
|---|--:|--:|--:|--:|--:|--:|
| `delay_p99` | 20 s | 6 s | about 2 s | **3.1 s** | **2.4 s** | **3.7 s** |
| `steady_p99` | 5 s | 2 s | 0.9 s | 2.4 s | 1.7 s | 2.1 s |
| `all_p99` | 120 s | 60 s | | 16 s | 15 s | 18 s |
| `save_p99` | 50 ms | 10 ms | one sync | 172 ms: **missed** | 3.0 ms | 8.6 ms |
| `bytes_per_edit` | 8 | 4 | about 1.9 | 3.70 | 3.49 | 3.47 |
| Memory of the largest peer | 128 MiB | 64 MiB | | 86 MiB resident | 52 MiB of heap | 85 MiB resident |

The run on one machine had 20 of its 32 cores, and other work had the rest. The same run gave 8.3 s at a56e936, and collapsed before that:
[the store](one-disk-for-600.md), [long turns](long-turns.md) and [short entries](short-entries.md) tell why.
The median peer took 45 MiB, and only hubs passed 64. The run needs **60 GB of disk**.

**`save_p99` misses because 600 peers share one disk, and the surge fills it.** For those three minutes the disk did 25,000 to 31,000 writes and
200 to 270 MB a second, and a write's wait there rose from 0.2 to 1.5 ms, with hundreds more queued behind. Over the first 15 minutes, `save_p99` was 7 ms,
and over the whole run the median save took 0.9 ms. A real peer has a disk of its own.

![An earlier simulated run of peak.toml; the last three panels show the worst peer](../docs/images/peak.png)

- **Steady.** An edit crosses two thin links and two fast ones, 0.8 s, and 0.1 s more between hubs. The rest is two
  batches of 200 ms, and lost packets.
- **After an outage.** A probe and the answer take 0.9 s. The previews of a site's four or five busiest open documents take
  another second at 40 kB/s. On one machine, half of the slowest hundredth are such pairs, and a third are a returning
  site's own edits, which [pass the rest](the-siding.md) on each link. [How we got there](catching-up.md).
- **Bytes.** A coded keystroke is about 1.9 bytes. The rest is headers, cuts, probes and [parity](link-loss.md).

[The journal](runs-of-the-peak.md) has every comparison of an old version with a new one.

### Since then

Protection against damage, links that find their own rate, two streams on each link and a tree that fits the load came after those runs. All these passed every gate.

| | `delay_p99` | `bytes_per_edit` | `save_p99` |
|---|--:|--:|--:|
| `peak`, simulated, a072e18; one run | 2.2 s | 3.55 | 3.0 ms |
| `peak-short`, real, 9923177; three runs, in turns with the next row | 2.40, 2.31, 2.40 s | 3.57, 3.53, 3.57 | 10, 8, 18 ms |
| `peak-short`, real, a2d4e45 | 2.14, 2.10, 2.06 s | 3.58, 3.56, 3.57 | 43, 70, 61 ms |

So edits show 13% sooner, for the same bytes. But real peers take **10% more processor time**, and with 600 on one disk they **save more slowly**.
[The journal](was-it-slower.md) has every run.

At baa77075, one real run of `peak-short` on 32 cores and one disk gave a `delay_p99` of 4.1 s, 4.76 bytes an edit, a `save_p99` of 400 ms, and 110 MiB on the largest peer.
It **failed** [the gate for cleanup](bugs/peak-short-ends-with-markers.md), and misses the goal for bytes. The journal has [what conflicts cost](seals.md#cost), and [what earlier fixes did](what-the-fixes-cost.md).

    make figures WITH="--only real/peak-short"

## The other scenarios

Simulated, one run each: `driftline-lab run scenarios/NAME.toml`.

| Scenario, commit | Figure | Must reach | Goal | Floor | Measured |
|---|---|--:|--:|--:|--:|
| `catch-up`, see below | `delay_p99` | 5 min | 30 s | about 10 s | 47.5 s: **goal missed** |
| | `all_p99` | 2 h | 20 min | | 10.4 min |
| | heap of a peer | 256 MiB | | 160 MiB | 209 MiB |
| | disk of a peer | 4 GiB | | | 718 MiB |
| `catch-up-busiest`, ce6d982 | `delay_p99` | 5 min | 30 s | about 6 s | 26 s |
| | `all_p99` | 2 h | 20 min | | 35 s |
| | heap of a peer | 256 MiB | | 160 MiB | 191 MiB |
| `catch-up-one`, ce6d982 | `delay_p99` | 5 min | 30 s | 1.2 s | 3.3 s |
| | heap of a peer | 256 MiB | | 160 MiB | 182 MiB |
| `no-checkpoints`, 652bf8f | `delay_p99` | | | | 9.2 min |
| | heap of a peer | | | | 422 MiB |
| `twenty-minutes-away`, ce6d982 | `delay_p99` | | | | 7.6 s |
| `return-10k`, a56e936 | contact to fully reported | 2 min | 20 s | about 4 s | 10 s |
| `joining`, ce6d982 | open documents usable, after an empty disk | 30 s | 10 s | about 3 s | 5.5 s |
| `no-hubs`, 60c5fc3 | `steady_p99` | 7 s | 4 s | 2.8 s | 6.2 s: **goal missed** |
| `mesh`, 60c5fc3 | `delay_p99` | 15 s | 6 s | 5.6 s | 8.6 s: **goal missed** |
| `rough`, 60c5fc3 | `delay_p99` | 8 s | 4 s | 4.2 s | 7.3 s: **goal missed** |

`catch-up` ran in full, on 8edd354 with the four commits from 063031f to 5094691, so before the store flushed in layers. Its slowest
hundredth is pairs that wait out an outage or the pole's window, a third of them a returning ship's own edits. The worst took 4.6 min.

`catch-up-busiest` has all its outages, but only its ten busiest documents, on ten peers, and `catch-up-one` only the busiest. The floor is
a round trip and the open documents' previews, up to 250 kB, and for the heap two copies of the largest base. These heaps are from before
bases had [segments](markers-in-segments.md#figures), and the whole runs have not been made since. In `no-checkpoints` the ship leaves with the council's majority, so there are no
previews, and three days of edits are replayed. [The journal](long-absences.md) has the rest.

`thin-surge` shows open documents within 1.5 s, and [passes the gate on memory](bugs/views-outgrow-their-text.md).

Returning and joining take four or five round trips, and then one document's bytes. With no fast site, the tree is at least
two relays deep on either side of its root: four hops of 0.7 s. Under `mesh`'s load a relay can feed only two sites, which makes eight hops.
[The journal](fitting-the-tree.md#results-and-floors) has those floors, and `rough`'s.

## Automerge in the text engine's churn

It made 32k to 40k local edits a second, and 443, 48 and 4 remote ones at 10 KB, 100 KB and 1 MB.

## Metered links

Simulated, in the first two minutes of `mean`, at 250 edits a second, the median site moved 57 MB a day and the dearest 60, with a `delay_p99` of 6.7 s.
Not metered, a site of `quiet` moved 13 MB. In a fleet of six sites, real processes moved 6% more than simulated ones, counted at the link.

## The simulated peak, and dark hubs

At f29053ab, simulated `peak-short` took 2.0 s, 3.68 bytes an edit and 38.9 MiB of heap. At 988ee398, `dark-hubs` took 11.9 s.
