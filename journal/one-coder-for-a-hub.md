# One coder for a hub's children

**This was built, and is not merged.** It passed 200 fuzz seeds, but never ran beside chosen folders, and no gain has been seen on real peers.

## The problem

With 26 children at 4,000 edits a second, a real hub took 84 µs for each edit, and 57% of that coded the same change again for each child. Each link has its own picture of who is typing what, of some 270 kB,
so most of that time is spent on cache misses. [Sharing one](a-hubs-memory.md#half-a-megabyte-a-link) was put aside twice: children end their batches at different moments, none is sent its own edits, and one that stalls could not come back.

## Options

Only the last was built.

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

## What is left

- A deferred change is still encoded into each link's queue, decoded, and coded by that link's own picture.
- Under 40,000 codings a second nothing is shared, so an idle hub's memory for each child is what it was.
- Each link still keeps its own set of the ids that its neighbour has, and looks each change up in it twice.
