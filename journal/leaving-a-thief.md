# Leaving a thief's council

A revoked operator [could fork a ship for good](bugs/revoked-key-misleads-a-ship.md). Only the last of these ways was built, so there are no numbers to compare.

| Way | For | Against |
|---|---|---|
| Roll the ledger back to before the restoration | Nothing is fetched again | Markers may have gone by the thief's checkpoints, and every stored level names them |
| Retire the ship, join it anew, and run `bring-home` | It exists | It needs an operator, a ticket, and someone aboard who knows how |
| **Set the data aside, begin as with a lost disk, and bring its edits home** | Both halves exist and are tested | The whole catch-up, with no text meanwhile |

## When a peer gives way

Giving way empties a peer, so the proof must be hard to misuse. `ledger/capture.rs` demands all of these:

- The revocation is signed by an operator that is still in office by the peer's *own* ledger. So an expelled key gains nothing.
- It names the maker of the first restoration that the other side lacks.
- Every order since then came from a key that it names. So no other operator's decision is undone.
- The other side was not restored by a key that this side has expelled. So two sides that have revoked each other's restorers both stay.

A revocation's signature does not say which restorations its maker had read. That is the sender's word. So if an operator once restored the council lawfully, a member with a changed program can misuse its later revocation:
a ship that has not heard of it, nor of any other operator's order since the restoration, sets its data aside for nothing. Another operator can sign such a revocation itself. The old data is kept in both cases.

## Whose edits come home

`bring-home` makes all of a folder's edits, and two peers that run it at once double them. A crew hears the news at once, so here each laptop brings only what its own key wrote or deleted. That also leaves out the thief's deletes, [except in the ship's new text](bugs/thiefs-deletes-in-new-text-come-home.md).
A marker names its deleter; where it is gone, the text stays. Laptops take turns by their numbers, for up to ten minutes after they have caught up, which only affects where text lands.

## What stays by hand

The ship stays forked if the revoker joined after it sailed, if four newer revocations of operators hide this one, or if `data` is a link or a mount point, which cannot be moved in one step.
The text of a laptop that never runs again, or that joined under the thief, is only in the old data.
The move is the node's, so the simulator's peers stay forked, and only real peers test it.
