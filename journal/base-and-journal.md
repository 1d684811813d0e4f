# A document is a base that cannot die, and a journal

## The problem

Three needs looked separate. Dead edits must be taken back out, deleted text and all. Documents that nobody has open
should live on disk and take their edits in batches. And a peer that was away needs a document's net change.

## Options

1. **One current copy, with an undo record for the tail.** Every arriving edit must be applied to learn its undo record,
   so either all 2,000 documents stay in memory or each edit loads one. Withdrawing must also hand a barrier's role on
   correctly, in the rarest path of the system.
2. **A base at a cut, and a journal of what came after.** Arriving edits are appended unread. Withdrawing strikes them
   from the journal and builds the view again, which is the code that runs whenever a document is opened.

We built the second. A base is a function of its checkpoint alone, so a net change is a difference between two known
states with nothing concurrent in it. It costs applying each edit twice for a document that is open: once to the view,
and once when it is folded.

## Folds are not logged

A fold changes no meaning, so it skips the log and reaches the disk with the next flush. A crash undoes the fold and
keeps the later appends. Logging folds would have doubled the bytes written when a quiet fleet tidies every document.
The trap is a *logged* rewrite of a journal on top of an unlogged fold: after a crash the old base would meet the
shortened journal. Withdrawing therefore forces a flush, and installing a base logs all three slots together.

## Errors are crashes

After a failed write, memory is ahead of the disk, and no code tries to roll it back. The failure is latched, the next
commit fails, nothing leaves, and the driver opens the peer again. So a full disk runs the same recovery as a power
cut, which the fuzzer tries at every write.

## A torn tail, or damage?

Both look like a bad checksum at the end of the log. Each frame says how much had been synced before it, and a commit
with a local edit is followed by a *seal*. A bad frame that a later one vouches for is damage, and is named;
otherwise it is dropped, which at worst makes the disk one commit old.

At first the seal was empty, and any damage outside a base sent the whole folder aside. That was wrong: one flipped bit
in the ledger would have cost a ship three days of edits that had never left it. Now the seal is a second copy of the
frame, and a peer's own uncut changes are rescued onto the new disk as stranded changes, which needed no new path.
We considered correcting single bits from the CRC instead. On an 8 MB blob, 1.5% of all worse damage would pass for one
flipped bit, so we did not.
[Parity and copies](parity-and-copies.md) have since replaced the seal.
