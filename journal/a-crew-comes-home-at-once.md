# A crew comes home at once

## The problem

In the real `target.toml` the removed ship's edits took 12.6 to 13.5 s at the median, against a floor of 4.5 s. A trace of `scenarios/two-returns.toml` explained 8 s.
The gateway claimed only once a document had caught up, and after a random wait. That claim covered some documents, so a second followed.
The other laptop dialled a hub itself, was admitted by an entry of its own, and could win the claim, after which the gateway waited 5 to 20 s.
The rest came with 1,500 peers: the whole fleet stalled at each entry that changed the roster.

## The round trips

Simulated, seeds 1 to 3, in seconds for the removed ship's edits. Each row adds one change to the last that was kept. The first row is of the release before.

| | Median | 90% |
|---|--:|--:|
| Before | 9.1, 8.6, 7.4 | |
| The gateway claims all on its admission | 5.4, 5.4, 5.1 | 7.3, 7.1, 5.4 |
| A holder leaves claimed ids alone, and gives up a claim that is overtaken | 5.4, 5.4, 5.1 | 7.2, 7.1, 5.4 |
| One entry admits the crew | 5.4, 6.1, 5.1 | 5.8, 6.3, 5.4 |
| The hub no longer feeds the subscription that the ship has dropped: 30 kB less | 5.4, 5.4, 5.1 | 5.8, 5.7, 5.3 |
| **Not kept:** fetch first the documents with most stranded changes for their size, each with its seals | 5.7, 5.7, 5.7 | 6.1, 6.0, 5.9 |
| An hour's other work later | 5.7, 5.6, 5.4 | 6.7, 6.3, 5.6 |
| Each document's seals go just before its text, and not all seals first | 5.4, 5.5, 5.1 | 6.6, 5.8, 5.6 |

With the ship's old hub off, the first five changes together took the median from 9.7, 12.1 and 10.5 s to 8.0, 9.9 and 9.0. Finding another parent takes over 3 s of that.

An early claim is sound because what has died of a removal can reach the fleet only under a claim, which the gateway would have read.
If its link then drops, another holder is locked out for a minute.

### Wrong guesses

- **That a live link shows a shipmate to be there.** The first version named every removed peer that was linked to the gateway. An idle link stays alive for a while after its laptop has died,
  so a dead laptop was admitted, and held up cleanup. `shipmates_come_back_in_every_order` caught it. Now each must answer.
- **That the answer is then fresh.** A request on a link that was down arrived later, with a crew that had gone. Such a link is told of no crew.
- **That the busiest documents should come first.** Their seals then all stood ahead of the first text.

The prototypes had failed voyages 78 and 119, with six switches on, of which four were for hubs. Both pass now, with other histories, and were not traced. 510 fresh voyages passed on the way.

## What an entry costs each peer

From profiles of the real target, and of 1,500 simulated peers with its past. Shares are of a ship's processor time in the 16 s of the return, which was 0.33 s.

| Work | Share | Now |
|---|--:|---|
| Listing every address anew, in quadratic time | 15% | Linear, and not at all for a removal or a return |
| Writing `contacts.json` and its spare, with their syncs on the peer's thread | 7% | The same. A new order of the contacts waits for the next change or start. |
| Copying the roster and the history, and encoding the roster, to check the signatures | 10% | Lines and their encodings are shared, and the history is lent |
| Hashing 3,000 claims piece by piece | in that | In blocks of 32 KiB, which BLAKE3 takes 16 chunks at a time |
| Seating children in the plans of the tree | under 2% | By a heap |
| Unpacking every claim, on each voter and on the ship | 30 ms each | Only those whose streams are in range |

The hash must stay as it is, and its first bytes change with each entry, so it still reads every claim. That is the part that does not follow the size of the change.

One real run, with the first five changes and all of this table but its first two rows, gave **9.5 s**. The ships' processor time fell from 489 to 345 s. Other work had landed too.

## What still stands in the way

In the simulator, of 5.4 s: 1.1 s until the ship reads of its removal, 1.4 s for its admission, 1.3 s for the claim, and the rest for 40 to 80 kB on its uplink, of which a third are seals.
The hub could admit a ship on first hearing it, and save a round trip. That was not built: it would also admit a peer that hears nothing, or cannot write.
A claim cannot ride with the request, since the ledger hears only members, and must decide entries as it always has.
