# Markers in segments

## The problem

While a member is away nothing can be purged. A base was one snapshot, which a compaction, a net change, an install and a late edit each loaded
whole. So in `week-away.toml` one document of 10 KB took 651 MiB of heap at d614c6e3. [Three days away](long-absences.md) had brought that down by
never holding two copies, and said what was left: a base that is never whole in memory.

Commit cef4446 had such a base, [tangled with two other designs](markers-not-yet-merged.md) in which nearly all of its faults lay. This is that one
idea, ported by hand.

## Options

The first four were weighed on paper, for cef4446.

| Option | Why not |
|---|---|
| Keep every original until it is stable, and let a net change be an entry of the journal | A cut can split a net change whose rest may die, and "a base holds exactly a cut" goes. Withdrawing, votes, write-offs and repair all rest on that. |
| Keep a thin copy of the document after each stretch, and merge two by their keys | Wrong. Where a new character stands beside a dropped marker depends on its anchor, which both copies have dropped. |
| Drop what the absent member never saw | Its row does not bound what it saw, and promise 3 forbids it. |
| Stop compacting, and keep a thin copy | One late edit replays 24 million. |
| **A base is a root and a row of net changes by id, with every marker** | Chosen. No meaning changes, and an older base is simply a root with no segments, so nothing is converted. |

## What differs from cef4446

| There | Here | Why |
|---|---|---|
| A settled root was a thin document, and had to be made whole again. | It is an ordinary one, with the true delete on each marker that stands for a gap. | An ordinary purge takes the rest, and a snapshot's format stays. |
| Parts that only counted together were staged as a chain, which outlasted its link. | Each step is one ordinary net change that ends at a checkpoint. | No new state on a link or in a subscription, and resuming works as for any base. The price is under [What is left](#what-is-left). |
| Each segment had its checkpoint's cut. | It has the part beyond the purged cut. | A cut names every start that there has ever been. |
| The receiver believed a segment. | It compares a checksum of the text and of every character ever had. | A delta has the same check, and it is what catches a feed that overrates its receiver. |
| A preview could be a thin segment. | It always comes whole. | One form fewer. A document with segments has more markers than a quarter of its text. |
| A long journal was sealed in parts, each with summaries. | It is thinned while it is applied, and is not written again until little is left. | The journal's damage handling stays as it was. A view of it still costs a pass through all of it. |
| A delete that named a dropped marker had the view built again. | It skips that marker. | Its text has gone already. |

**A root may not travel ahead of the late segments.** Our first plan was to send a settled root alone, and let any neighbour go on. That is unsound. A segment
that has been cut to what a receiver lacks anchors a late insert at the last character that it passed, and not at its true anchor. A settled root keeps just the markers
that its own later segments name, so another neighbour's segments, or the original change, may name one that it has dropped. So a root goes together with every segment whose
basis is older than its purge.

**Acknowledging on a preview** would spare the last ship its markers, and gave 24 kB at cef4446. We left it out. A row that is ahead of the held checkpoint is how a peer
learns that its disk is an old one, and the last look at an edit needs the markers before the row is sent. Both would need a new rule.

## Figures

Simulated, one run each, on a machine with several times more work than cores. Seals make a typist's keys so dear that the whole week would have taken
over three hours, so the absence is cut short.

| Run | Heap, MiB | Disk, MiB | |
|---|--:|--:|---|
| `week-away` cut to 6 h, with segments of 21,000 edits | 33.5 | 58 | Every gate passed. About 2.5 MB crossed at the return, or 2.9 bytes for each edit that was missed. |
| `week-away` cut to 12 h, with segments of 85,000 edits, ids coded within their segment, and seals taken out of the build | 38.5 | 88 | Every gate passed. About 4.1 MB crossed, or 2.4 bytes an edit. |
| `no-checkpoints` cut to 4 h, with seals taken out of the build | 33.6 | 39 | Every gate passed. The long journal was thinned, and left in place. |
| `week-away-quick` | 9.8 | | Every gate passed. |

The larger segments and the narrower ids were not measured apart. At 2.4 bytes, the whole week would send the ship about 57 MB before it acknowledges, which misses
the bound of 50. `catch-up-busiest` was begun and not finished. No real peer has been run with segments.

## Several typists in one stream

The model of a delta expects consecutive ids at a cursor. In `week-away` four people type through each peer at once, so every key is a piece of its own. A second model (`delta/turns.rs`) learns each
cursor's pace, and from that where a backspace's marker and delete are.

| Bytes of one segment | One typist expected | Several |
|---|--:|--:|
| From `week-away`, about 86,000 edits | 174,773 | 141,861 |
| Made up: 80,000 edits by four typists in turn | 128,528 | 95,366 |
| The same in random order | 137,835 | 116,236 |
| The same by one typist | 67,648 | 70,139 |
| 800 edits by one typist | 643 | 757 |

Neither is always better, so a segment is coded both ways. Its snapshot says which in its format byte, and older segments read as they did.
Of the 141,861 bytes, 34,000 are jumps, 28,000 the starts of passages, 20,000 keys, 19,000 range deletes and 13,000 backspaces.
[The whole week](runs-of-age.md) has since been run.

## Wrong guesses

- **That a journal's own characters need no keeping.** A thin base keeps the markers that its journal names, and we left out those that the journal had inserted itself. But a
  neighbour's step can cover the first half of a journal. Those characters were then in a segment, and thinned away, and the user's next words vanished from the view. Seven of 700 fuzz seeds showed it.
- **That a stable marker may linger in a copy.** A segment keeps its stable markers until all of it is stable. A report was then `exact` where the checker expected `unchecked`, and a view that
  was built again seemed to discard markers without leave. Every copy is now purged as it is loaded.
- **That a ship has seen no more than the first segment after its checkpoint.** One compaction can make several. We mended that to cure [a refused preview](bugs/preview-from-summaries-is-refused.md), whose cause was another.
- **That the count of markers says what they cost.** One deleted paste is 300,000 markers in one run. A base gets segments only if it also has many pieces.
- **That a segment costs what its share of one large delta does.** Each also carries the text that was live at its end, and a placeholder for each run that it deletes of the last one's. And its ids were
  coded as if they could lie anywhere in their streams, which gets dearer with every hour.

## What is left

- A whole base that mends a document crosses a link in one piece. So does a root with its late segments, which may be all of them in a fleet where someone is always away.
  That takes several times two bytes a keystroke, at both ends. Staging those on the disk would cure it.
- Issuing stranded edits again, a removed peer's reports and a write-off still join all segments, at about 20 bytes a marker.
- A segment is made in one turn, and a late edit can have four of them read in one.
- A view of a long journal takes a pass through all of it, for each late edit that names a marker which the view has dropped. With the history on, compacting it applies all of it in memory.
- One damaged segment costs the whole base.
- A long paste that is deleted at once stays in a snapshot, so the jobs that code large deltas are still needed.
