# Markers in segments

## The problem

While a member is away nothing can be purged. A base was one blob, which a compaction, a net change, an install and a late edit
each loaded whole. So in `week-away.toml` one document of 10 KB took 578 MiB of heap, and the purge afterwards was one turn of seconds.
[Three days away](long-absences.md) had brought that down by never holding two copies, and said what was left: a base that is never whole in memory.

## Options

The first four were weighed on paper, and the first also had a model and a prototype. Only the last was built here.

| Option | Why not |
|---|---|
| Keep every original until it is stable, and let a net change be an entry of the journal | 365 MiB of disk in its prototype. A cut can split a net change whose rest may die, backfill arrives out of causal order, and "a base holds exactly a cut" goes. Withdrawing, votes, write-offs and repair all rest on that. |
| The same, but only sealing and link-coding the journal | The same order problem on the receiver. Deleted text stays on disk for the whole lag, and a damaged base could be mended only by replaying days. |
| Keep a thin copy of the document after each stretch, and merge two by their keys | Wrong. Where a new character stands beside a dropped marker depends on its anchor, which both copies have dropped. |
| Keep what each absent member may have seen, and replay everything if that misses | Rows do not bound what a member saw, and a miss replays 24 million edits. |
| **A base is a root and a row of net changes by id, with every marker** | Chosen. |

What decided it was that no meaning changes. A base still holds exactly a cut, and a journal still has originals. So the first version could
load everything for the callers that were not ready, and pass the fuzzer, and each caller was then made thin by itself.

A segment is a small document with placeholders for what it names outside itself. So the engine makes it, the delta coder codes it, and the
checks on snapshots guard it. All that is new in the text engine is one merge of sorted lists.

## Smaller choices

| Question | Chosen | The other way |
|---|---|---|
| How many summaries does a copy need? | Summaries of 1, 4, 16 … segments, so at most three of each size. | One for each segment: 900 after a week, at a millisecond each. |
| A late edit names a dropped marker. | The summaries on the way to it keep it from then on. | Read its segment for every copy until it is stable, once for each ship that has come home. |
| More edits follow from the same ship. | The view takes all that was live when the ship left, and the next segment whole. | Make the view again for each anchor. |
| When does a stable segment go? | At once, by its summary, into a root that keeps the markers which later segments name. | When those later ones are stable too. That is simpler, and doubles the lag on disk. |
| Are the summaries of single segments kept? | Only until their group of four has one, so a late edit reads four segments. | Keeping them. They are as large as the segments, 53 kB against 51, and a week took 231 MiB in place of 168. |
| A backlog has thousands of late edits. | The view falls behind at the first, and is made again once in that poll. | Once for each that missed. After a long split, real peers on a loaded machine then answered nothing for 10 to 85 s. |
| A replay leaves a hole in the receiver's version for each burst of typing. | Beyond 70,000 holes, bases go in place of all but the shortest replays. | Replay all that is short. Three days at `catch-up`'s load would be about 3 million holes, or 50 MB in each copy of that version. |
| How is a journal's part found? | Its slot's number has its document and its place. | By the list alone, as segments are. The fuzzer flipped a bit in both copies of a list, and six own edits were gone. |

## Figures

[Performance](../docs/performance.md#bad-days) has the full scenarios, with their floors. These are simulated, one run each.

| Run, commit | Heap, MiB | Disk, MiB | `delay_p99`, s | |
|---|--:|--:|--:|---|
| `week-away`, 9923177 | 578 | 294 | | 49 MB to the ship before it acknowledges |
| `week-away`, 2b76327 | 24.4 | 168 | 2.8 | 24 kB |
| The same cut to 12 h, d463b98 without cc6b36f | 15.9 | 53 | 2.7 | 25 kB |
| `no-checkpoints`, 310d06b | 43.9 | 386 | 6.1 | |
| `catch-up` cut to 6 h, 4c92adf | 36.0 | 123 | 7.2 | 10.4 bytes an edit |

What grows between half a day and a week is the receipts, which are kept for a day. The short `catch-up` has outages of 5 h, 2 h, 5 min and 20 min,
and the pole is in contact for 20 minutes in every two hours. **The full `catch-up` has not been run with segments:** it would take over three hours,
where it took two before. The short form does not show that its bounds hold.

**Turns are not within 100 ms.** These are the processor time of the peer's thread at 4c92adf, on a machine with three times more work than cores. By the
clock, turns there took up to six times as long.

| Longest turn, ms | While the ship is away | At its return, and in the purge |
|---|--:|--:|
| `week-away` cut to 3 h, three real peers, clock × 25 | 92 | 83 |
| `week-away` in full, simulated, with a heap profiler | 201 | 283 |

In the short `catch-up` the longest was 1.2 s. Sampled every 20 s, the real peers stayed between 22 and 33 MiB resident
from the first half hour on, and the peak of any was 48 MiB. That run fails its gates all the same: the lab asks the absent ship to await more edits than one socket may.

## Wrong guesses

- **That views of small documents were fine.** `mean` failed its gate on a document with no segments at all: ten minutes of markers,
  in a view that waited for 250,000 before it dropped any. Any view now thins itself at 8,000.
- **That a stable marker could linger anywhere.** A segment keeps its stable markers until all of it is stable. Passed on in a whole base, those were
  then purged by a receiver that had no leave of its own yet, in 3 seeds of 100. A peer now discards only by its own table.
- **That a view which is not thin needs nothing after a compaction.** One that was made from summaries is never purged in place, and kept its
  markers for ever, in 1 seed of 10. A listing's cached count did the same, in 1 of 3,000.
- **That the coder would be the slow part of a compaction.** It was a fifth. Reading the new segment back for its summary, and making the view
  again, were a third, and neither was needed.
- **That a segment which brings nothing does no harm.** From two neighbours at once, a peer appended one that it had, behind newer ones. A search by
  checkpoint then skipped those, and three peers went without their edits. It took 111,000 seeds to show (3133258082).

## What is left

- A compaction is one turn: 30,000 edits become a segment, and the summaries above it are made. So is a widening, which merges a few summaries of each size.
- A widening that needs only the root's markers does not keep them beyond its poll. The ship of `week-away` thus costs its neighbours dozens in a row.
- Under a preview, a journal with sealed parts is still read again for each late edit that misses.
- A damaged segment costs the whole base, and the document cannot be read until that has come, though its summaries may be sound.
- A few rare paths still load every marker: comparing texts across a write-off, and a delta by position for a receiver that has segments when its sender has none.
- Mending a damaged journal, and a removed peer's reports, still decode all of a journal at once. A start still skims it.
- When stable segments go, every later one that has older edits is read for its anchors. That is one for each ship that came home within the lag.
- Each segment carries its checkpoint's cut. With thousands of streams that outweighs the segment.
