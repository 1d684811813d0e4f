# Replaying a laptop's saved changes

**Invariant.** What a laptop brings home from a thief's side is exactly its own saved changes, each once.

Comparing the two sides' texts by ids cannot keep that. A marker has no text, and the thief's cleanup takes even the marker. So "Do not open" came home as "Do open".

| Source of the changes | Verdict |
|---|---|
| Journals and receipts | Journals go with the thief's checkpoints. Receipts have no text, and last a day. |
| History | It has positions and no ids, may lose any note, and goes with a dropped folder. |
| A record on every peer | One more append for each key, in every fleet, for a rare case. |
| **A record only once the council has been restored** | Chosen. A capture begins with a restoration. The record starts with what the journals still have. |

Only the last was built, and its cost in a restored fleet is not measured. It keeps 32 MiB. An erasure takes a document's part of it, also a thief's erasure, since a peer cannot tell.

## Order

Each insert is recorded with both its neighbours. A change waits until the shipmates' text that it names has come home, and holds up the later ones of its document.
What it names was saved earlier, so nobody waits in a circle. That replaced turns by a ten-minute timer.
Typing at once and letting the shipmate fill in around it fails if the shipmate never saw the correction: "60" then stands outside "Depot at 45 km".

## A restore

A repeat of text whose delete stays behind is judged as it was typed, before any later edit. If a thief is known to have deleted the old text, the repeat is taken for it.
Otherwise a shipmate may yet bring that delete, so the repeat takes the old text's place. One that is only similar is held back, with the edits in it.

## What is one, and what is not

`Typist` (`retyped/typist.rs`) types and notes for a fork, a thief, a write-off, an emptying and a revocation. `seals/marks.rs` carries their conflicts, but for a revocation's and an emptying's.
Three planners remain: the replay, the comparison and `Survivor`. The comparison cannot go, since a fork's abandoned side need not have been restored, and `bring-home` also brings what others wrote.
`rigs/lab/tests/simulated/leaving_a_thief.rs` runs the first two side by side on random voyages, and holds the replay against a plain model when a thief types too. `FIRST` and `SEEDS` choose the seeds.
