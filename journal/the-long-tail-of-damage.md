# The long tail of damage

The fuzzer's rare failures about disks, lost edits and `reach`, each with its cause. All figures are simulated.

## The checker missed a poll

Two seeds in 100,000 (4043206150 and 4043274602, at `1f41f03`) said that `reach` was false. It was true. An operator's order takes
a poll of its own, right after the one for any waiting input, and the fleet looked into the peer only after both. The first had
saved the edit and said so, and the second had crashed. A clean stop had the same blind spot, which no seed had shown.

Our first guess was that the look itself had crashed the peer. We could also have had the checker read a dead peer's disk, but it
cannot tell from there what the bases hold. Now every poll has its own look.

## Two parents on one link

Seed 3074327460 (at `970f692`) ended with three members who showed three characters that the others had deleted, for good. No disk
was to blame. A parent [presumes](was-it-slower.md#where-the-slowest-hundredth-is) that its child holds the same cut: it sent a fingerprint, and then
a subscription that meant "that one". But between two removed peers neither is the child, so both presumed, and each end had one
place for both presumptions. If the other's subscription came a packet later than its fingerprint, it was read against the reader's own cut. The feed
then skipped an edit, and sent a later one of the same stream. Nothing downstream can see such a gap, since streams have holes anyway.

Two places, one for each direction, would have mended it. Instead the subscription now carries the fingerprint itself, so it cannot be
read against anything else, and there is one message less. A child's first subscription is 16 bytes longer.

## Deletes that were too large together

In seed 4128983593 (at `3cc427f`) a ship lost a passage from which it had deleted in many places. When that came back, the peer tried to
finish all those deletes in one change, which was beyond the fuzzer's shrunken limit, and then forgot them all the same. Now each stretch is a change
of its own, halved until it fits, and targets are forgotten only once they are deleted.

## A subscription that overtook its own past

A feed takes it that its neighbour holds whatever that has sent, and a new subscription corrects this after a withdrawal. Once links had a second
channel, the subscription could overtake bulk. The withdrawn changes then arrived after it, and counted as held again. So one that lived on was never sent back, though
what was typed after it was. A biased seed showed it first, and then five of 283,500 ordinary ones at `1021a3f`, as wrong texts and a lost edit.

| Option | |
|---|---|
| The subscription waits for the bulk | It would hold up open documents, for minutes behind a large base. |
| Bulk never counts as held | All of it would be sent back. |
| **The subscription disowns it** | Chosen. The receiver ignores the old feed, as it does after a claim. That wastes what was in transit, and only at a withdrawal. |

## A copy that was about to go

Seed 305471642 (at `ddf650c`) lost an edit after two blows to one running peer. The first took its head, and the second flipped a bit in a stranded
change. Only that change was lost, and the peer named it. But the checker judges a blow by what a start could read just after it, and a start
without a head reads the old logs too, which still had the change. The peer ran on, and its next flush emptied them. The checker
already allowed for this if the hole was in a journal, and now does for one among stranded changes.

## Two trees and a thin link

In seed 2141465716 (at `077db56`) two members changed parents every few seconds, for good. One parent had returned to the fleet since they last read the ledger, so its roster drew them.
Its tree was the lesser, so three seconds later they went back, and the ledger needed longer than that at 2 kbit/s. A peer already waited for its parent's newer roster,
but not if that parent was cut off from the majority. That exception is gone.

## Aiming at nothing

The fuzzer aimed at a kind of slot by a document's number. Segments and summaries have random numbers, so only a blow that could land anywhere ever hit one.
It now aims at any slot of the kind.

## With the draws biased towards damage

Unbiased seeds seldom damage one peer twice. We drew damage four to eight times as often, in nearly every storm, and mixed it in turn with old
disks, removals, retirements and thin links.

| Seen | Cause | Now |
|---|---|---|
| A retired peer reported an edit twice, once under ids that no client knows. | A lost commit had put its ledger back to before a renaming, and a later commit had the change under its new ids. | Reports get their first ids when they are read. |
| A peer "lost" a revoked author's edit in silence. | The checker's fault. The store's head was damaged under a running peer, which wrote a new one and lost nothing. | A peer answers again for whatever it withdraws. |

The bias gained less than we had hoped: four failures in about 137,000 seeds, which is near the ordinary rate.

One of those four stayed open for a while: a peer had handed back the text of a nameless document, later ran on with its head damaged, and was said to have
lost an edit in silence. Aiming most blows at the peer that was hit last, and at heads, names and stranded changes, gave three such failures in 4,000 seeds.
All were the checker's. When a blow seemed to take any report of a loss, it took every text that had been handed back to be gone, and demanded a newer report.
It also forgot which deletes those texts had in them. Now only the loss of such a text counts, and the deletes are remembered.
