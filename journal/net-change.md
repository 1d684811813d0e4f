# Catching up by net change

## The problem

A ship that was away for 20 minutes of the peak load has missed 1.2 million edits, and its link carries 44 kB a second.
The main number is decided by how soon the documents that its crew have open are right again.

## The measurement

`cargo run --release -p driftline-text --example busy_fleet` models the peak load on 2,000 documents, with concurrent
authors and 600 streams. It is a model, not the simulator. A **typical open document** is the mean weighted by each
document's share of the edits. Times are for all documents, on a shared machine.

| After 20 minutes | All documents | An edit | Typical open document | To write | To read |
|---|--:|--:|--:|--:|--:|
| Whole documents, serde and zstd (34e0aac) | 24.3 MB | 20.9 B | 60.9 KB | 0.5 s | 0.3 s |
| Steps, with the text through zstd (067d82b) | 1.97 MB | 1.70 B | 14.6 KB | 0.7 s | 0.5 s |
| **Steps, with the text predicted** | 1.84 MB | 1.59 B | 14.4 KB | 1.2 s | 1.2 s |
| Thin, zstd | 1.38 MB | 1.18 B | 5.9 KB | 0.5 s | 0.3 s |
| **Thin, predicted** | 1.25 MB | 1.07 B | 5.8 KB | 1.0 s | 1.1 s |

| After 1 minute | All documents | An edit | Typical open document |
|---|--:|--:|--:|
| Whole documents | 8.6 MB | 150 B | 13.2 KB |
| Steps, zstd | 136 KB | 2.37 B | 1,042 B |
| **Steps, predicted** | 115 KB | 2.00 B | 979 B |
| **Thin, predicted** | 106 KB | 1.84 B | 871 B |

The first row's load made counters rise evenly; the others have them rise in bursts, which is harder to predict.

## How it works

**Places are counts.** Both sides have every character that was live at `since`, in the same order, so "skip 120 of those"
needs no id. Older markers are no landmarks, since the two sides may have purged differently. New text nearly always
stands left of them; where it does not, the sender restates that one gap. (Later, [only stable markers](after-an-outage.md#a-late-edit-in-an-old-gap)
were left out.)

**Ids follow from typing.** A burst with backspaces leaves runs with holes between their ids, and then the markers that
fill those holes, innermost first. Other people's text nests inside like brackets. So a stack of ends predicts most ids,
keys and deletes, and an adaptive range coder pays only for the rest.

**Text is predicted from the document.** zstd with the kept text as its prefix does badly on a few dozen bytes. A mix of
six context lengths saves 16% of everything after a minute, and 7% after twenty, for twice the processor time. On a thin
link that is a gain: 130 KB is three seconds. Above 16 KB of new text zstd takes over, so that one delta never holds a peer
up for long. Neither knows any words.

Where the 1.84 MB go:

| Text | Ids that follow from nothing nearby | Their keys | Lengths | Skips | Everything else |
|--:|--:|--:|--:|--:|--:|
| 35% | 18% | 5% | 10% | 5% | 27% |

## Wrong guesses

- **That the net change would beat replaying keystrokes by a wide margin.** Over all documents it does not: a backlog of
  [coded changes](link-coding.md) takes 1.92 B an edit, on a model of its own, against 1.59. Quiet documents keep most of
  what is typed, and busy ones must send a marker for all that is not. The large gain is the thin form on busy documents,
  which is 2.5 times smaller again. Those are the ones that people have open.
- **That a checksum of the resulting text and ids was enough.** A receiver that lacked a character typed and deleted within
  `since` passed it, and was left without a marker that later edits might name. The markers themselves cannot be compared,
  because the sender does not know what the receiver has purged. Now each document keeps a 4-byte sum over the ids that it
  has purged. With the ids that it still has, that is the same on every replica that holds `since` (0d7a3b2).
- **That a document could be unfolded into a plain list to make or read a delta.** With 1.8 million markers, held in 5.8 MB,
  writing took 32 times that and reading 30, and a ship that is away for three days causes ten times as many. Steps now
  stream through the coder, and a list past 16,384 pieces packs itself: 1.7 and 2.5 times, with the same bytes and no
  slower. `tests/memory.rs` holds it under 3.

## Not built

Replacing each delete's id by "some delete in this cut" would shorten the steps. But a later delta from this receiver would
then disagree with other peers about which characters were live at its `since`. Thin documents do just that, and it is one
reason why they never serve as a base.
