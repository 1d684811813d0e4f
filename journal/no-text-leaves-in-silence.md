# No shown text leaves a copy without a delete or a recorded loss

## The problem

Several losses had one shape: a base took another's place, and the path that brought it forgot to compare the two. The checker demanded a report only for text that a write-off gave up, and not of a peer with a damaged base.

## The oracle

`rigs/lab/src/fleet/vanishing.rs` keeps each character that a peer's disk has had in a document's text. At rest, one that is no longer shown needs a delete that names it, a report on its edit, or a loss that has it.
A damaged peer may instead have a loss that names nothing, or a document that was given up. It does not ask which path took the text. It does not follow the text that a fleet is founded with.

It has found no fault of the product. Its five false alarms taught it two things: a change counts as shown only once a read has had the peer sync it, and a give-up stands for what could not be read.

## Why the protocol does not work this out in one place

The plan was to have `replace_visible` find the vanished ids, and to drop the comparisons in `Replica::install`. It was read through, and not built.

- A character whose marker is purged leaves no more trace than one that was lost. Only ids that a write-off names can be judged, and the present comparisons judge just those.
- They read every copy, where `replace_visible` has only the visible one. Putting text back also needs the old fleet's copy before it goes.
