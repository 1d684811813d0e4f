# A hub's work for each child

## The problem

At 5d386a62, real `target.toml` had a `delay_p99` of 23.8 s against 4, and a hub of 246 MiB against 128. All of the tail came in the 30 s in which a hundred ships return and a hub fails.
The hubs' threads were then saturated: they computed for 39 to 52% of the time, and waited for a core for a third of it. Their disks and links were idle.

Two of those hubs were profiled from 418 to 460 s, and the heap of a third was sampled at its peak.

| | Share of the time | Heap, of 214 MiB |
|---|--:|--:|
| Taking changes in: decoding and journals | 8% | |
| Coding them for each child as they come | 26% | 42 |
| Coding backlogs, and the bulk channels' copies of the coders | 14 to 17% | 38 |
| Each child's set of ids | 10% | 25 |
| Queues of deferred changes | 2 to 3% | 11 |
| Decoders for what children send | | 12 |

So taking a change in is cheap, and passing it on to about ten children costs several times as much. Few of those children have its document open, yet the others' coding went first.
A link deferred only once its batch had 2,500 bytes, and 93 links reach that at 1.1 MB a second, which is about all that a core can code.

**The floor.** A turn must take changes in (8%), code the wanted ones, and use its socket (4%). All else can wait for an idle processor, without delaying any open document.
For memory, the floor of this design is one encoder and one decoder for each child, about 0.45 MiB.

## Options

| Option | |
|---|---|
| Code each folder once, and make each child a cursor in that log | Not built. Offline it takes 1.2 µs an edit against 14.6, for 4.5 bytes against 3.3. But a hub would keep a hundred coders for folders in place of 93 for children, and a child that falls behind needs copies of ten. Most children are behind just when it matters. It also changes the wire, and replaces the queue on which the order of claims rests. |
| For each document and stream, note only the last id that a child was sent | Not built. A change that is issued again keeps its ids, and so comes after later ones of its stream. It would count as sent. |
| Begin each bulk channel with a fresh coder | Not built. A fresh one soon has half the size, and must learn every name again. |
| **Keep the wire, do the wanted work first, and share what is the same for all** | Chosen. |

## The changes

| Change | What it does |
|---|---|
| One account of passed ids (`passed.rs`) | A child that is owed nothing notes no ids. It copies the common account when it falls into debt. That has the other folders' ids too, and so no holes. |
| A quota for each turn (`quota.rs`) | A turn codes 20 kB of news that no child has open, and defers the rest. It then codes 40 kB of backlogs, for the children in turn. Links towards the root and between hubs are exempt. |
| Eight bulk channels | Beyond those, deferred keystrokes go live as the link has room, so an open document waits for a fifth of a second of them at most. Large changes and owed documents still open one. |
| Late coding (`gathered.rs`, `coded/prefetch.rs`) | A link codes its changes when the batch leaves, and first reads the memory that they need. The bytes are the same. |
| One copy of a deferred passage | Pastes and seals wait in each queue as a pointer. |
| A word of bits for the streams in which a child has been ahead (`ahead.rs`) | A change in any other stream is not looked up in its ids. Those lookups were 6.5% of the samples after the changes above. Not measured since. |
| Smaller odds and buffers | The odds for long numbers are made at their first use. An idle stream's buffer keeps 4 kB, and not 16. |
| 128 documents a turn between hubs | It was 32. Not measured. |

## Figures

With the ids, the quota for backlogs, the bulk channels and late coding, [`hub-of-93.toml`](../scenarios/hub-of-93.toml), simulated once each:

| | 5d386a62 | After |
|---|--:|--:|
| Largest heap | 98.1 MiB | 80.5 MiB |
| `delay_p99`, `all_p99` | 1.85, 2.9 s | 1.86, 3.0 s |
| Bytes an edit | 1.54 | 1.54 |

Each by itself, in 50 s of that scenario with no past and small documents, simulated once each on a crowded machine. The coders' share is of all samples, and about half of it is the ships' decoding.
These runs ended before the fleet was at rest, so they passed no gate.

| | Largest heap, MiB | Coders' share | Bytes an edit | `delay_p99`, s |
|---|--:|--:|--:|--:|
| None of the four | 66.0 | 8.1% | 1.60 | 2.7 |
| All four | 48.4 | 6.2% | 1.62 | 2.7 |
| All but the account of ids | 65.9 | 6.2% | 1.62 | 2.7 |
| All but late coding | 48.2 | 8.4% | 1.61 | 2.7 |
| All but the limit on bulk channels | 48.8 | 6.2% | 1.61 | 2.7 |

The limit on bulk channels shows only when all children have a long queue. In the test of that, 26 channels became 13. In the target's heap their copies fell from 38 MiB to under 5.
**The quota cannot be seen in the simulator**, whose processors are endless, and was not run by itself on real peers. Nor were the shared passages and the smaller odds.

Real `target.toml`, once each. The later build lacks `ahead.rs`, and also has the work on old streams and the program's size.

| | 5d386a62 | After | Must |
|---|--:|--:|--:|
| `delay_p99` | 23.8 s | 9.3 s | 4 |
| Median and p99 from 420 to 450 s | 4.4, 32.4 s | 2.6, 11.1 s | |
| p99 in the surge before that | 3.2 s | 2.3 s | |
| Edits rejected | 476 | 10 | 0 |
| Largest peer | 246 MiB | 164 MiB | 128 |
| A hub's sampled heap at its peak, in runs of their own | 197 and 214 MiB | 121 and 123 MiB | |
| A hub's thread computes, under the ordinary load | 13.2% | 12.8% | |

**The musts are missed, and a hub's processor time has hardly fallen.** The gain in delay comes of the order of its work. That build was compiled partly for size, which cost 4 to 17%.
We tried to time both builds side by side in a real `hub-of-93`, and to run it whole. The machine had six times more work than cores, the fleet starved, and those figures mean nothing. So a hub held to half a core is not measured.

## What stands in the way

- **Coding is still over two fifths of a hub's time at the peak**, and a third of that is seals, which count as wanted with their document. No other item is over 5%. Only coding a change once for many children would remove it.
- **A child still costs about 0.45 MiB**, of which 0.35 is its encoder. Smaller tables change the wire, and the parcels that share their code.
- A feed that is in debt keeps its own ids, holes and all, until it has paid.
- Of the pairs over 6 s, 2,200 were the hundred ships' backlog, and 1,036 the removed ship's return. We do not know on which hop the first waited.

## Wrong guesses

- [That a coder's time does not go on cache misses](one-coder-for-a-hub.md#a-second-look). That was measured with 26 coders on an idle processor. With 93 on a shared one, half of the samples in `Letters::byte` were on the two reads of its table.
- That a shared passage could count in its queue by its text. A change of 5,000 single letters then passed for short, and went live. A simulated test caught it.
- That the ids and the coders were all. The slice has few seals, and its queues stay short. Only the target's own profile showed the order of the work to be the cause.
