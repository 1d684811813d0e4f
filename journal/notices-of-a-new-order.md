# A peer that shows a new order says so

## The problem

The promise was that nothing changes order unless its author is told `moved`. Four bugs broke it, each on a peer that had written neither passage:
[concurrent edits](bugs/concurrent-edits-change-sides.md), [members' edits in old copies](bugs/members-edits-change-sides-in-old-copies.md),
[a damaged old copy](bugs/guessed-old-copy-swaps-passages.md) and [a write-off](bugs/move-at-a-write-off-is-not-told-to-its-author.md). The fuzzer passed them all, since it held an edit only to the order that its author saw.

Authors cannot keep that promise. A ship types X after m. The shore types Y just before or just after m, and purges m. The fleet and the carrier hold the same bytes in both histories,
while a third laptop has shown YX in one and XY in the other.

## Options

| Option | Result |
|---|---|
| Never change an order | Impossible, by the above, unless markers are kept for ever. |
| Call every re-issued edit `moved` | True of few of them, so nobody would read it. |
| **Each peer compares its own copies** | Chosen. It needs no knowledge of who wrote or carried what. |

`replace_visible` reads the ids of the visible text, lets its caller change the store, and compares. That costs up to two more loads of a document that has no view, so an
ordinary new base skips it: only one that passes a write-off, or mends a document with stranded changes, can reorder.

## What the judge found

`rigs/lab/src/fleet/orders.rs` compares each peer's text after every poll with its last. Each pair that has turned needs a notice, and each notice must agree with both texts.
Some peer gave a notice in 28 of 500 voyages and in 26 of 1,500 storms. Two wrong guesses showed at once, in 2,100 storms:

- **One replacement at a time is not enough.** In one poll a withdrawal showed a revoked peer's delete, and the re-issue took it back. The character came back on the other side of its neighbour,
  and was in neither comparison. A second replacement in a poll now also compares with the text before the first.
- **A document whose name is damaged** is erased and fetched anew, with nothing to compare. That is now a guess too.

## What is left

A notice compares a text with the one before it. Text that a revoked peer had deleted, and that comes back minutes later, is in no such pair. To know its old side would take the
order of every marker that may return. Its neighbour's author is told `moved`.
