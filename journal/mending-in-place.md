# A damaged disk lost far more than was damaged

## The problem

A peer that met damage copied its own uncut changes to an empty disk, set the old one aside, and joined again. The fuzzer never
damaged a disk, so we learned what that did only from scripts on real peers. One flipped bit took every later edit. A damaged base on a
removed ship put its inserts at the top of the document, for the whole fleet. A rescued delete was dropped. Worst, an edit that
outlived an earlier one of its stream was issued under its own ids. When a shipmate brought the earlier one, the text engine took it for
a duplicate and the feeds for something already sent: two peers with the same edits showed different texts.

## Where to mend

1. **Patch the rescue.** It would have had to copy bases, others' changes, the ledger and the council's log, which is the whole disk.
2. **Handle damage wherever a slot is read.** There are some thirty such places, most in the middle of other work.
3. **Mend in place, at a start.** A running peer already fails its commit on a bad read, and its driver opens it again.

We chose 3. A start also forgets the streams and the claims that were in use, which is just what damage calls for. Only a base is
handled while running, as before. `rescue.rs` and the setting aside of `data` are gone.

After a lost commit we first meant to apply the later ones. But the lost one may have held a base, and a later one the checkpoint
that rests on it, so every document would have had to be fetched again. The store now stops just before it. That is an old disk, which the
protocol already survives, and the changes in later commits are stranded on top.

## What to do with a change after a gap

| | The late earlier change | Cost |
|---|---|---|
| Let the engine take a stream out of order | Fits | Journals are summed up by the last id of each stream, on the hottest path. Each feed would need whole versions. |
| Hand it back as text | Fits | One bad keystroke turns weeks of typing into a report. |
| Copy it as a new edit, and delete the twin if the original turns up | Fits | Needs no council. But everyone sees the text twice, for good if that laptop dies. |
| Claim the gap as well, and rename the late change | Is renamed | A second claim on the gap must kill changes that follow it in no journal. We found no small rule for that. |
| **Rename it in its claim** | Fits | A field in the claim, and one pass over the old copy. |

We reasoned these through and built only the last. It adds no rule about death: a claim kills the original, and each holder maps its
stranded changes and old copy to the same new ids. An edit is still in the text once at every moment. The price is that loose changes which
no neighbour has wait for the council. Their author sees them and goes on typing meanwhile.

## Placing without an old copy

Re-anchoring goes by an insert's rank in the old copy, and the old rescue made up a copy with everything at position 0. Now a
patchwork is only shown. When changes are issued, an old copy is made afresh from the fleet's copy, with each at its own anchor, and
the usual code runs on that. The patchwork is consulted only for an anchor that has been purged.

For a delete with a missing target, waiting would hold up the document for ever if the target is lost for good, and refusing it would bring back
a paragraph for one lost letter. So it takes what is there, and the peer deletes the rest if that arrives.

## A document that nobody has

Writing a new base locally would be enough for a fleet of one. With a ship away, two peers would then hold the same edits and
different texts. So giving up goes through the ledger, as a claim, and inherits `ledger-first` and `fresh-votes`.

## Figures

On **real** peers, the twelve scripted faults that showed these things now hold. They also hold with the parity removed and the log's
copy damaged alike, so that this code has to do the work.

**Simulated**, 8,000 seeds from a random start: 6,037 damages in 3,167 seeds, of which 2,601 hit a running peer, 1,053 one that was cut off and 572 a removed
one. They made 2,647 patchworks, 491 lost commits, 286 holes in journals, 122 renamings and 25 unfinished deletes. Giving up a document is not drawn, and has
only scripted tests.

Each of these, switched off, fails a test in `tests/simulated/damage.rs`: renaming, reading past a hole, placing at an insert's own anchor, keeping what stood
between them, finishing a delete, saving a loss, retrying a lost edit, and joining without a document.

## What the fuzzer and the outside check found

- An edit that was too large is taken back by building the view again. With a damaged base that failed, and the view kept the edit.
- A ledger that had lost its last extent in both copies passed for a whole one. The peer held checkpoint 185, had read as far as 93, and showed a wrong text.
- A document whose creation was lost lived on, empty, on one peer alone.
- With no damage at all: a change that a preview hid was dropped when it died, though that could be its last disk. It now gets a place in the old copy.
- The first patchwork gave every insert a fresh key, and guessed a place for others' edits too. For half a second after a start, a member in contact showed
  sound edits in the wrong order. Now whatever fits is applied with its own key, others' edits that do not fit are left out, and a guess waits a minute for a neighbour.

## Wrong guesses

- That a hole in a journal harms only uncut changes. A journal also has changes that a cut covers and no fold has reached, and nothing says
  which were in the hole. So any hole costs a whole base.
- That a neighbour always knows a damaged document. One that was created at sea has no base anywhere, and would have stayed damaged. A
  neighbour now answers for a name that it has never heard with an empty base.
- That two damaged neighbours have nothing to tell each other. Each parked the document, and their sound changes waited with it.
