# Old streams: keep them all, once

Every start that writes draws a new stream, so that an old disk can never use an id twice. No stream is ever forgotten, and every cut listed them all.
70,000 starts took 172 MiB of heap and 39 times a young fleet's processor time. Three years of 600 laptops are 650,000.
A start is about seven bytes of information. The cost was in the copies: a peer has dozens of versions, and stored or sent each one whole.

All figures here are simulated, on a machine with several times more work than cores. So bytes and heap are exact, and processor times are rough.

## Forgetting streams fails (reasoned)

| Idea | What goes wrong |
|---|---|
| Go on with a stream after a clean stop | A backup is put back, and writes other text under ids that were used. |
| A watermark for each peer | A start that reached only a removed shipmate counts as cut, so nobody is ever sent it. |
| Issue doubtful edits again | Nobody can tell "never arrived" from "arrived, deleted and purged". Deleted text comes back. |

So a version stays exactly the same set, and no safety rule changes.

## In memory

| Option | Verdict |
|---|---|
| A tree over today's ids, which sort by author | The 600 living streams lie in 600 leaves, so each cut copies 600 leaves. Not built. |
| A frozen past that the ledger agrees on, and a small overlay | It needs no new ids. But a version then means nothing without its peer's past, and a subtraction can reach into that. Not built. |
| A group in the id, by day | A crash loop makes a year's starts in hours. |
| **A group in the id, by count** | Built. A version is still a plain value, and its digest depends on nothing but its ids. |

- The top bit marks a grouped id. An older id's top 16 bits are its author, which serves as its group, so nothing is converted. The price is 32 random bits for 48, and 32,768 peers for 65,535.
  Only two starts of one peer, in one group, that know nothing of each other can collide.
- One list of 2,540 groups would be 20 KB to copy, as much as a young fleet's whole version. So groups lie on shelves of 64.
- A stream that is one range from zero takes ten bytes, whether it is old or new. It took 40. One form serves both, so nothing is ever packed or unpacked.
- A stream must end when its group is old, or each server that runs for months keeps one group changing. Ending it at each new group would feed on itself, since 1,500 new streams fill six groups.
- **Wrong guess:** that the cut should choose the group. A laptop that started 1,650 times between two checkpoints put them all in one, and the last 150 then changed every range of it.
  A peer now also counts what it has itself.
- **Wrong guess:** that the simulator's count of the heap would stay right. The checker's clones shared the peer's groups, and freed some outside its account. It now makes copies of its own.
- A delta built a table of the whole cut. It now looks ranks up in the version, and makes odds only for those that it meets. A snapshot's bytes are the same as before.

## On disk

Groups under their hashes would need collecting, and a stored cut would list a hundred names. Instead there is one version that only grows, and a stored cut is its difference from that,
as it was then. A cut of any age is under 1,500 bytes in the unit test, where it was 12 bytes a stream. An addition is made only if half of its streams are new, which bounds what living streams add.

**Wrong guess:** that a newcomer could add all that it has fetched in one commit. The log, the memory and both copies then held it together. It now adds 4,096 streams at a time, which took a newcomer's peak from 12.1 to 9.1 MiB at 200,000 starts.

**Wrong guess:** that offering the archive all that had come so far was free, since the two would share their groups. They had each joined their own, so a fetch of 650,000 streams was quadratic, and took over a minute of processor time.

## On links

The log of cuts for each neighbour is gone. It cost two round trips on every new link of an old fleet, and [began again with each parent](bugs/long-cut-crosses-again-from-a-new-parent.md).

| Option | Verdict |
|---|---|
| Digests in the greeting | One returning ship changes an old group, and then no prefix matches. |
| Name each shelf and group | About 1.6 KB on every new link, and a group of 6,000 starts cannot be resumed. |
| **Name a few ranges, and ask on a miss** | Built. About 160 bytes, and no round trip unless something differs. Ranges ignore groups, so ungrouped streams gain too. |

- Living streams would always miss, so up to 2,048 are spelt out. **Wrong guess:** that this suits every link. At 2 kbit/s, 312 streams that both ends had took 13 s each way. A link that slow names everything.
- A parent that fetches a child's *older* range cannot keep it, since its archive already has more. So on such a link the peer that is behind waits for the ledger, and codes against that.
- **Wrong guess:** that a subscription could always code what it has against its held cut. In the middle of a long catch-up that spells out every new stream.
- A sorted run of grouped ids takes about 35 bits each, and not 64. Entries of the first releases have none, and so keep their bytes.

## What else only grew

| | After three years | What was done |
|---|---|---|
| A removal's epoch | Every stream of its peers: about 7 KB each, 8 MB in all (reasoned) | Only the groups in which a living change can be. Older ones go by the newest cut. |
| A withdrawal | Unpacked every claim into one list | Keeps only what no cut has. |
| The ledger's file | Written afresh at every start | Only if it is short. |
| Epochs, claims and the roster | About 1 KB for a return, and 0.6 KB for a replaced laptop (reasoned) | Nothing. They stay in memory. |
| Tickets and receipts | Expire already | Nothing. |
| A document's table of streams | About 70 bytes for each start that has left text (reasoned) | Nothing. |

## Founded old, against aged

`a_fleet_that_is_founded_old_weighs_what_one_does_that_has_aged` makes 3,000 real starts, and weighs a bystander after its own restart.

| For each start | Founded old | Aged |
|---|--:|--:|
| Streams | 1.00 | 1.00 |
| Heap, bytes | 12 | 34 |
| Disk, bytes | 16 | 12 |

So founding old flatters the heap by 65 KB here. We take that for copies of the newest groups, which are not in the archive yet, but have not traced it.

## Three years, at 600 peers

`driftline-lab run scenarios/NAME.toml --duration 20s`, one run each. Both passed every gate. The full four minutes were not run.

| | `peak-short` | `three-years` |
|---|--:|--:|
| Heap of the largest peer, MiB | 22.0 | 34.3 |
| Its disk, MiB | 41.7 | 57.7 |
| `delay_p99`, s | 1.49 | 1.51 |
| `bytes_per_edit` | 5.43 | 6.41 |
| The simulator's processor time, with set-up and checking, s | 162 | 431 |

The last row has 600 starts from an old disk, and a checker that replays 200,000 pieces of first text. The peers' own share was not measured apart.

## Not solved

With that same past on 40 peers, and links of 352 kbit/s, an open document shows after (one run each):

| | Young | Three years |
|---|--:|--:|
| A removed ship returns | 4.6 s | 5.2 s |
| A newcomer beside a shipmate | 2.7 s | 3.3 s |
| An empty disk that is alone at its site | 3.7 s | **3.1 min** |

The last needs the whole past before it reads anything. Seven real peers with 650,000 starts took 36 MiB resident at most, against 29 MiB.
Groups that are known only by their digests could spare that. But every loop over a version would have to say what it means for one, and a loop that skips it acknowledges a checkpoint that it lacks.
The epochs and claims, about 1 MB, would be left anyway.
Old groups have since [moved to a swap file](resident-memory.md#old-streams), which changes no loop.
