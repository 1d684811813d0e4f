# Reports come from receipts

## The problem

An outcome was worked out by whoever issued the edit again, at that moment, and from three sources: the re-issue itself, a claim's forecast of what would move, and a later look at the markers.
A carrier and an author had to agree without talking. So a claim listed its moves, a delete ashore could outdate it, and the followers of a moved edit were traced through others' edits.
A dozen bugs stayed open in the seams, and each fix gave a needless `moved` or a false `exact` elsewhere. The judges had grown an excuse for each.

## Options

| Option | Result |
|---|---|
| Mend each seam | Tried for [one](bugs/follower-of-an-unclaimed-move.md) [after another](bugs/move-spread-through-an-edit-of-several-patches.md). |
| The carrier sends the outcomes | It may never meet the author, and it may lack the followers. |
| **The receipt says what the author meant, and the author compares that with the text** | Chosen. |

A receipt has each insert's *anchor*, which is the character that its author saw on its left, and its *footing*: the settled character on which that whole passage hung. For a delete it has the targets.
[The outcome](../docs/protocol.md#reports) is a function of those, of the fleet's copy and of this peer's [notices](notices-of-a-new-order.md) (`reports/judge.rs`). Who carried the edit, and how often it died, do not matter.

The judge was written first (`rigs/lab/src/fleet/outcomes.rs`). It reads no marker and no receipt, works each outcome out from what all clients did, and demands equality after every poll.

## What follows

- A shipmate's delete counts like any other peer's. That gives `moved` or `already-gone` where there was `exact`, and it is true.
- An edit that a write-off has undone is `absent`. That is read from the text each time, and is never stored.
- A report holds its place by ids, and names its cause. [Neither](bugs/report-kept-a-stale-position.md) [was so](bugs/report-named-a-false-cause.md).
- A claim forecasts nothing, so no delete can outdate one. It keeps its empty fields, since the ledger's marks are hashes of entries. So no ledger is converted, and peers that upgrade at different points agree.

## Wrong guesses

- *Notices tell of every change of sides.* A thief's delete can hide an anchor while the edit passes it, and then come to nothing. The fuzzer found it. The judge now also asks whether the edit stands before its anchor.
- *A neighbour that is missing was deleted by another.* Its author may have deleted it, and cleanup then leaves no sign of a rival. That is `unchecked`. Two scripts that had `already-gone` on a carrier's word now have that.
- *A peer that is shut out knows nothing of its stranded edits.* One may have come back in a cut a moment before (voyage 70131764). Its outcome stands.

## What no program can mend

- If damage destroys the edit in which another was anchored, two histories leave the same bytes, so [the passage may stand in the wrong place](bugs/passages-change-order-after-damage.md). It is kept, and its author gets `moved` and a loss.
- Once an edit is in a base and its receipt has expired, nothing says where it began and ended, or what its client called it. To keep that for good would be a record for each edit, which is what cleanup exists to end.
  If a write-off [then moves its text](bugs/move-at-a-write-off-is-not-told-to-its-author.md), its author gets a loss for the document, and a notice if any order has changed.

## What went and came

Went: forecasts in claims, claiming again for an unforeseen move, the tracing of followers, `reports/{outcomes,survivors,unreported,stranded}.rs`, the text crate's own outcomes, and four files of excuses in the lab.
Came: `text/intent.rs`, `reports/{judge,cases,looks,place}.rs`, and the conversion. With that, the protocol crate is 170 lines shorter, the text crate 57 and the lab 74.

The conversion gives a receipt its intent from the change, if that is still on disk. An old report of text that is not in the document loses its stored position.
