# Widening in steps

**The problem.** A late edit may name a marker that only the segments of a base have. A peer then read them at once, with all that the edit's author had probably seen.
Among ten million markers that is 1 to 2.5 s of processor in one turn, on every peer that has the document open. A profile showed that most of it is merging and thinning, and not decoding.

| Option | |
|---|---|
| Journal the change, and let the view follow later | Not built. Reads, seals and local edits all take a view to show what the journal has. |
| Read only the markers that the change names | Not built. One marker costs the four segments of its group, so a ship's backlog would pay that for every batch. |
| A job, as for compactions | Not built. What it needs is known only as it goes, and to lend it everything is over 20 MB. |
| **Hold the change on its link, and read one summary or segment in each turn** | Built. |

`Row::net_change` was a recursion. It is now a `Walk` that can stop after each step, and the old callers run it to its end.
A *widening* only fills the summaries, which are a cache, so nothing depends on it. If the link ends, 16 MiB gather behind the change, or the segments change three times meanwhile, the change is taken at once as before.

- **What the author has probably seen goes into the summaries too.** Otherwise the next compaction's job would lack the markers of the ship's later batches, and the thread would read them after all.
  So that absences do not add up, a summary that is made again drops its old markers if they are over 50,000 stretches.
- **A peer with no view waits too.** It would pay at its next read or compaction.
- **We had overlooked segments that arrive.** A removed laptop stood still for 1.1 s of processor when a step brought another ship's late keys. Such a step now waits for a widening as well.

## Figures

`many_markers.py 10000000`, real peers, one run each. Other work kept the machine's 32 cores far over their capacity, so a turn took two to three times its processor time.
The first build was a release, and the others had assertions on.

| Slowest save, s | Load | Hub | Station | Ship | The one that returns |
|---|--:|--:|--:|--:|--:|
| `day`, before | 55 | 5.2 | 1.7 | 4.4 | 0.5 |
| `removed`, before | 55 | 1.6 | 1.8 | 1.8 | 0.8 |
| `day`, changes wait | 100 | 1.0 | 0.6 | 1.4 | 0.5 |
| `removed`, changes wait | 100 | 0.8 | 1.1 | 2.4 | 4.2 |
| `day`, segments wait too | 100 | 0.9 | 1.4 | 1.4 | 0.4 |
| `removed`, segments wait too | 100 | 0.7 | 0.9 | 1.6 | 1.4 |

The last two are from one run of the stages `stale`, `late`, `stalls`, `day` and `removed`, which passed the script's limit of 5 s. The first three stages had no save over 0.34 s, and no peer took over 80 MiB.
**The must of 1 s was not met at that load,** and none of this was run on an idle machine.

## Cost

All that follows such a change on its link waits for those seconds. The work is up to twice as much, since the wider summaries are written, and the largest peer took 78 MiB against 67.

## What is left on the thread

- One step, and then building the view from the widest summary and the journal.
- A preview for a ship on a thin link, which reads the same segments at once.
- Changes that come in a parcel, or that this peer issues again.
