# Taking the library apart

## The problem

All that a peer knew of its documents was one type, `Library`. At 28d556f it had 37 fields and 269 methods in 35 files, and any
method could call any other. It also owned the store, the clock and the outputs, so the links and the peer reached into it for
those. Even the ledger imported it, for one function. Nobody could say what a change to it might touch, and the next designs
(long absences, a fleet that does not age) rebuild just this code.

## Options

Only the third was built. The others were turned down on paper.

1. **Split the fields, and hand every part a context with all the others.** Quick, and the same circle under a new name.
2. **Parts that only exchange events.** Nothing would call anything. But a withdrawal, its report and the swap of the view must be
   one commit, in one order, and a queue hides that order. It would also have reordered writes and random draws, and so cost us the
   one strong check that we had: that every seed replays as before.
3. **Layers.** A part takes the parts beneath it as arguments, and returns what those above must know. One small type, `Replica`,
   calls them in order.

[The architecture](../ARCHITECTURE.md#inside-a-peer) lists the layers. These were the calls that ran upwards, and what became of them:

| It called up to say | Now |
|---|---|
| A document has changed, so its stranded changes may move on | The stranded list marks itself disturbed, and recovery asks. |
| A view was built, so look for idle ones later | The cache has a deadline of its own, which cleanup heeds. |
| A change has died or was issued again, so make a new row | Recovery returns that. |
| A base is repaired, so start cleanup | Installing returns `Installed::Repaired`. |
| This change is dead at birth | `Documents::author` hands it back, and recovery strands it. |
| What does the user see? | Old copies are *stored* in `documents`. Recovery only decides. |
| A neighbour has sent a base, or all of a checkpoint | The link hands that to the peer. |

Flags became states: `Condition` in place of three, `Visible`, `Outstanding`, the claim timer's `Stage`, `RowState`. The set of viewed
documents went into the cache itself, and the map of what waits into the stranded list, so neither can fall out of step.

| Type | Methods | Fields |
|---|--:|--:|
| `Library`, before | 269 | 37 |
| `Documents` | 54 | 12 |
| `Catalog` | 22 | 2 |
| `DocAccess`, all that a link may do | 21 | 4 |
| `Reports` | 18 | 7 |
| `Replica` | 16 | 5 |
| `Recovery` | 12 | 7 |

## What it costs

5,400 lines became 7,300: imports, arguments, and a comment on everything that another module can see. Several functions of recovery
take seven arguments. We kept them so, since a signature now says what a function can touch.

`Documents` shows its parts as public fields, and a few places in `catch_up` and `repair` set a document's metadata directly. Links
can read all of it, and write only through `DocAccess`. Previews and shed views were moved and not improved, since they are to go.

## How we know that nothing changed

All **simulated**. Each row compares the fuzzer's whole output, with every count, and the hashes of the first twelve seeds' traces.

| Change | Against | Seeds | From | Result |
|---|---|--:|--:|---|
| The invariants (b417e77) | 28d556f | 600 | 555558484 | The same |
| The split, before its last rebase | 0094db5 | 1,000 | 3164797557 | The same counts. The hashes differed, for the name below. |
| The split (8ef6163) | d2a0100 | 600 | 2951054540 | The same |
| The split (8ef6163) | d2a0100 | 1,500 | 1976691767 | The same |
| The split (8ef6163) | d2a0100 | 3 | Seeds that failed there | The same traces, and so the same failures |
| A small change to `Documents::author` | 352bd0c | 300 | 3328896982 | The same |

A trace's first line prints the thresholds, of which one has a new name. From the third row on, that name was replaced before hashing. No random draw moved.

The reports of `every-event` and `vessel-returns` are the same too, but for the time that they took and the heap, whose peak is lower by
under 0.5%. Five of the 46 counted paths did not come up in the 1,500 seeds: a delete finished, a document given up, text handed back,
a newcomer without a document, and written-off text. For those we have only a reading of both versions, and whatever the scripted tests reach.

## The invariants

They came first, to guard the move. The fuzzer checks a peer on every 17th poll, in memory only, so that no history changes. Those of the
documents, recovery and cleanup take 1% of its time (21 of 2,084 samples).

One failed at once, in 32 of 25,000 seeds: a peer had purged beyond the checkpoint that it held. The record of that checkpoint had vanished
from a damaged disk, and the record of the purge had not. Our first guess was that the invariant was too strict, and 87e3f0d took it out. But
those records make sense only together, so 0094db5 has the peer forget them all, and the invariant is back.

## Wrong guesses

- We had put compacting wholly in `documents`. A fix of the same morning showed that a compaction must first save what a report will need, so it
  begins in `cleanup`, above `reports`.
- We expected reports to be part of recovery. But clients need receipts, and repair needs losses, without any stranded change. They lie beneath it.
