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

## With the draws biased towards damage

Unbiased seeds seldom damage one peer twice. We drew damage four to eight times as often, in nearly every storm, and mixed it in turn with old
disks, removals, retirements and thin links.

| Seen | Cause | Now |
|---|---|---|
| A retired peer reported an edit twice, once under ids that no client knows. | A lost commit had put its ledger back to before a renaming, and a later commit had the change under its new ids. | Reports get their first ids when they are read. |
| A peer "lost" a revoked author's edit in silence. | The checker's fault. The store's head was damaged under a running peer, which wrote a new one and lost nothing. | A peer answers again for whatever it withdraws. |
