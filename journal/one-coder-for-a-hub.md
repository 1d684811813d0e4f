# One coder for a hub's children

The [second design](#the-second-design) is in the product. It was [taken out](what-was-taken-out.md) for a while, and [brought back](#brought-back). The first was built, and showed no gain on real peers.

## The problem

With 26 children at 4,000 edits a second, a real hub took 84 µs for each edit, and 57% of that coded the same change again for each child. Each link has its own picture of who is typing what, of some 270 kB,
so most of that time is spent on cache misses. [Sharing one](a-hubs-memory.md#half-a-megabyte-a-link) was put aside twice: children end their batches at different moments, none is sent its own edits, and one that stalls could not come back.

## Options

Only the last was built. This section and the next two are of the first design.

| Option | |
|---|---|
| Send all children the same bytes | Every other message on a link ends its batch, so they part within a second. |
| Begin afresh on a timer, so that links can join | Each beginning costs every link its names and words again, also when the hub is idle. |
| Send a child that comes back the shared picture | About 100 kB, just when its link has most to carry. |
| A second picture on each link, for what is out of step | It would keep a link on the coder through a short backlog. But it pays for those changes twice, and saves no memory. |
| **Share the predictions, and let each link write them** | Chosen. |

The shared picture turns a change into a **tape** of choices with their odds. Each link plays that into its own range coder, so batches end where they like. A change that a link would skip goes as a ghost, which is read and dropped.
A link that would spend over an eighth on ghosts, or has a change of its own to send, leaves with a copy of the picture, and its reader does not notice. Names stay with the link, so a beginning does not send them again.

Links begin together only if that saves 40,000 codings a second, and 120,000 changes apart at least. Metered links never do. While it would pay, a link defers nothing until it is 0.4 s behind, since one lump would otherwise take every link off at once.

## Figures

Simulated, with authors kept from sealing, one run each, side by side on a machine with four times as many runnable threads as cores. One hub has 30 ships, three of which come back in a surge of 4,000 edits a second. 187,615 edits were saved.

| | A coder each | Shared |
|---|--:|--:|
| Processor, for the whole fleet and its checker | 66.1 s | 59.5 s |
| `delay_p99` | 1.39 s | 1.36 s |
| Bytes an edit | 4.39 | 4.48 |
| `peak_memory` | 64.9 MiB | 57.9 MiB |

Only the hub does anything differently, so the difference is about 35 µs an edit of its time. On so busy a machine that may be out by a half.
In 20 s of `one-hub.toml`, 21 of 26 links stayed on the coder, and bytes rose from 3.35 to 3.58: there each child writes a twenty-sixth of the edits, and gets them back as ghosts.

**No gain was seen on real peers.** `one-hub.toml` was run twice on that machine, and the fleet could not keep up: the median edit took 2 to 3 s. With faster links it did no better. The links were behind, so they deferred, and
left the coder. The hub took 57 and 59 µs an edit. So the halving has not been measured, and **a hub whose links are behind gains nothing**.

## A second look

`one-hub.toml` was run for 25 s on real peers, once with each program, on a machine with three times as many runnable threads as cores. Both fleets fell seconds behind, and had only 10 s to settle.
The hub of d614c6e3 took 58 µs an edit, and that of d8b544b4 took 66. So **the halving is missed**, and there is still no figure from an idle machine.

By `perf`, coding for the children was only about a third of that. The rest is spread thinly: the queues of deferred changes, looking ids up, and reading journals again. So sharing the coder cannot halve a hub whose links are behind.

**Coding each link's changes only when its batch leaves** should have turned cache misses into hits, with no change to the wire. It was tried on 26 coders and a recorded `peak-short`, with so many changes to a turn:

| Changes at a time | 1 | 8 | 30 | 200 | 780 |
|---|--:|--:|--:|--:|--:|
| ns for each change and link | 834 | 766 | 762 | 753 | 766 |

So the guess at the top of this page was wrong, at least on a processor with 300 MB of cache: the time does not go on misses.
The shared coder stayed out for another reason too. It would begin afresh in the surge of `peak-short`, which already [takes too many bytes](coding-seals.md).

## The second design

A profile of the real hub at b400a554, which took 67 µs an edit, had three parts for each child: the coder, the queue of deferred changes, and questions whose answers are the same for every link.
A tenth was a hash table of odds for spelling letters. It was meant to become an array once it filled, and English never fills it.

| Option | |
|---|---|
| Only make each of those cheaper | Reckoned at 33 µs, and no less memory. Its cheap parts were done anyway, since children with chosen folders can share nothing. |
| Pass each child's batches on as they came | Every site would keep a picture for every other, and each would learn the words alone. Not built. |
| One shared log, with a place in it for each link, and open documents sent ahead | A link could stay on it however far behind. But it replaces the queue on which the order of claims and withdrawals rests. Not built. |
| **The tape again, with a picture that is copied on write** | Chosen. |

What differs from the first:

- **There is no shared coder to join or leave.** Links are in step if they point to the same picture, and one that codes anything alone gets a copy. So no policy can make a reader go wrong.
- **A link says for a whole run of changes whether it can take them all**, and then asks little about each. What all links ask about a change is worked out once.
- **Links restart in their first seconds**, when they have learnt nothing yet. Later only the strays restart, among themselves, so one stalled ship costs the others nothing.
- **Fast links share too, and on easier terms**, since [it is the relay that starves](overload.md#the-relay-starves-first) in an overloaded fleet.

### Its figures

`one-hub.toml` on **real** peers for 30 s, one run each, on a machine with three times as many runnable threads as cores. The hub's processor time was read over 20 s. None was given time to settle, so no gate was checked.

| | d614c6e3 | b400a554 | Shared |
|---|--:|--:|--:|
| µs an edit | 40 | 67 | 23 |
| Median delay | 4.9 s | 2.0 s | 1.3 s |
| Bytes sent, for each edit | 2.84 | 3.20 | 3.73 |
| The hub's peak resident memory | 67 MiB | 55 MiB | 35 MiB |

Only the last kept up, so the other two did only part of the work. 23 µs is 0.58 of that run of d614c6e3, 0.40 of the 58 above, and 0.28 of the 84 at the top. No run has been made on an idle machine.

Simulated `peak-short` with one peer a site, one run each, when links shared from 20,000 codings a second:

| | A coder each | Shared | Shared, a parity for six batches, and batches 80 ms apart between hubs |
|---|--:|--:|--:|
| Bytes an edit | 3.81 | 3.87 | 3.85 |
| `delay_p99` | 1.93 s | 1.93 s | 2.02 s |
| `peak_memory` | 39.5 MiB | 32.9 MiB | 33.2 MiB |
| The simulator's processor time | 503 s | 436 s | 456 s |

So sharing cost 1.7% of the bytes, where a hub needs only a sixteenth of a core. Thin links now share from 40,000, which that scenario reaches only in its surge. That was not run again.
The last column was not kept: it saved 6% of the packets, but its changes took 2% more.

## Brought back

[At the peak](the-peak-and-the-disk.md), the hubs were the only peers over 100 MiB, and half of their time went on coding. We took the second design from cfa235d0, without that commit's remembered carets, pasted runs and tips.

`one-hub.toml` on **real** peers for 30 s, one run each, with three times as many runnable threads as cores. Neither was given time to settle.

| | A coder each | Shared |
|---|--:|--:|
| `delay_p99` | 3.5 s | 1.7 s |
| The busiest peer's processor | 0.18 cores | 0.13 |
| Largest peer | 67 MiB | 51 MiB |
| Bytes an edit | 3.61 | 3.67 |

**In real `peak-short` it then did next to nothing**: 177,000 codings were shared, where each hub deferred 3 million changes. When the surge comes, a link has carried 150,000 changes. That was too many to count as new, and too few for another restart. The short forms all surge in their first seconds.

So we simulated the first 185 s of `peak-short`, with one peer a site and smaller documents. One run each:

| Links share from, codings a second | And restart after, changes | Codings shared | Largest heap, MiB | Bytes an edit | `delay_p99`, s |
|--:|--:|--:|--:|--:|--:|
| 40,000 | 400,000 | 4.6 million | 47.9 | 4.82 | 2.00 |
| 20,000 | 400,000 | 24.0 million | 31.2 | 4.90 | 2.04 |
| **40,000** | **100,000** | 14.8 million | 31.3 | 4.97 | 1.95 |

The last costs 1.4% more bytes than the second. We chose it because real links fall out of step more often than simulated ones, and under the second, one that had done so before the surge would stay out. It has not been run on 600 real peers.

## What is left

- A deferred change is still encoded into each link's queue, decoded, and coded by that link's own picture. One paste that takes over 0.4 s takes every thin link out of step, for up to 100,000 changes.
- Children with chosen folders, as in `target`, share nothing. Nor do metered ones.
- Each link still keeps its own set of the ids that its neighbour has, unless that [holds only some folders](a-hub-and-its-children.md).
