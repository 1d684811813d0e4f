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

## An independent reading

Afterwards an independent reader, who had only this repository and not its history, began at the README. The task was to say where three changes
would go, and how a removed peer's edit comes home. The code answered all four. The architecture's pointers alone would have misled in two.

| Asked | The answer | The architecture had said |
|---|---|---|
| "This document is frozen" | A `Motion`, allowed in `check`, kept in `Settings` by `enact`, and heeded in `Peer::writable`. | A new `Record`. But no operator can propose one, and only voters see it. |
| Pinned documents go first | The receiver calls `Demand::want`. To pass open documents too, the sender's `Feed::next_doc` must know of the pin. | The right files, but not that they act at opposite ends of a link. |
| A word count | `clients/read.rs`, `Inspector`, a handler and a route, then `make api-types`. | A new `Request`. But most questions go by `Inspector`, which it never named. Nor did it name the page's types. |
| An edit comes home | `Link::admit`, `sponsor`, `readmit`; `Doomed::find`, `withdraw`, `strand`; `Installing::finish`; `Claims::make`; `reanchor`, `reissue`; `report_restored`. | All true, but it left out the admission, and the report of an edit that never died. |

| Stumbled on | Mended |
|---|---|
| The architecture spoke of the council, the ledger and cuts without explaining them, or pointing to the glossary. | It does both. |
| The README used fleet, site, member and removed unexplained. | It explains them. Ticket is plain from its example. |
| The README's "under four bytes" holds only in a busy fleet: [at 250 edits a second](../docs/yjs.md) it was 6.3. "Always read and write" is untrue while joining, "every test" left out the long ones, and promise 6 left out the laptop that has nobody in reach. | Each is qualified. |
| The README's table had the peak simulated, and left out the slower real run on one machine. | It has both. |
| The glossary lacked hold, fresh, owed, wanted, confirmed, guest, shed and slot. Its council had at most five voters, where an operator may name seven. An *edit* is one character there, and a whole request in the API. | It has them, and says so. The API keeps its word. |
| "Give up" meant both emptying a document and withdrawing a live change. In the network, "cut", "strand", "carrier", "receipt" and "uplink" each had a second meaning. | Withdrawn alive, reduction, `keep_island`, `OVERHEAD_BYTES`, `Arrival`, candidates. One count's name still says "given up". |
| Types of one name: `Parent`, `Stage`, `Loss`, `Place`, `Trust`, `Progress`, `Cause`, `Backlog`. A slot's `Kind::Entry` had nothing to do with the ledger. | The lesser is now `ParentLocation`, `ClaimStage`, `StoreLoss` and `LossTally`, `Region`, `ReadAccess`, `Feedback`, `Signal`, `BacklogPeriod`, and `Kind::Metadata`. |
| `(profile, true)` founded an operator, and `expel(9, true)` revoked. | `Founder`, `remove` and `revoke`. |
| Comments such as "Stable was last heeded at" and "better off with the whole link than with a shorter tail". | Written out. |

`Link` and `Outcome` stay, since each pair is one thing at two layers, and their comments now say so. So do `Message`, which its module's path explains,
and a few types that are private to one file. The other functions that take a bool are all given a named value or a condition.
The reader followed these four paths and read the network's comments, and did not read the council, the store, the codec or the text engine.

The three commits that changed code, together against fcb2790: `fuzz --seeds 200 --threads 6 --first 3923271285` (simulated) prints the same,
but for the time that it took. They were rebased afterwards.
