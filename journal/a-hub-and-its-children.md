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
| Smaller odds and buffers | The odds for long numbers are made at their first use. An idle stream's buffer keeps 4 kB, and not 16. |
| 128 documents a turn between hubs | It was 32. Not measured. |

## Figures

With the ids, the quota for backlogs, the bulk channels and late coding, [`hub-of-93.toml`](../scenarios/hub-of-93.toml), simulated once each:

| | 5d386a62 | After |
|---|--:|--:|
| Largest heap | 98.1 MiB | 80.5 MiB |
| `delay_p99`, `all_p99` | 1.85, 2.9 s | 1.86, 3.0 s |
| Bytes an edit | 1.54 | 1.54 |

## Wrong guesses

- [That a coder's time does not go on cache misses](one-coder-for-a-hub.md#a-second-look). That was measured with 26 coders on an idle processor. With 93 on a shared one, half of the samples in `Letters::byte` were on the two reads of its table.
- That the ids and the coders were all. The slice has few seals, and its queues stay short. Only the target's own profile showed the order of the work to be the cause.
