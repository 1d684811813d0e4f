# What the exhaustive model leaves out

## The problem

The rules about dead edits, claims and votes had been tried only on random histories, and some earlier flaws showed once
in 50,000. An exhaustive check settles small cases, but each ledger record multiplies the states by about ten.

| Peers | Edits | Records | Epochs among them | Old disks | States |
|--:|--:|--:|--:|--:|--:|
| 2 | 2 | 3 | any | 0 | 370,399 |
| 2 | 2 | 4 | any | 0 | 4,102,443 |
| 2 | 2 | 5 | any | 0 | stopped unfinished |
| 2 | 2 | 3 | any | 1 | 2,509,690 |
| 3 | 2 | 2 | any | 0 | 505,594 |
| 2 | 2 | 4 | 0 | 0 | 939,174 |
| 2 | 1 | 5 | 2 | 0 | 569,885 |

## Choices

- **No messages as state.** A peer may lag in reading the ledger for as long as it likes, so a late vote or batch is one
  from a peer that has not read on. This misses a sender that does something else while its message is on the way.
- **A cut from any one peer**, not a majority. That is more careless than the real council, and needs no third peer.
- **Liveness as a property of each state.** From every state, a fixed script lets everyone meet, and the end must be
  right. It is the first promise to break for six of the eleven dropped rules, since a dead edit in a cut hurts nobody
  until somebody waits for it.
- **Several small bounds instead of one.** We expected one bound of four records to show every rule needed. But a claim
  that reaches into a cut takes five: two to kill an edit, a claim, a cut of the re-issue, and the rival claim. With two
  edits that is too large for a test, and with one it is not.

No flaw in the rules turned up. Writing the model did bring out a duty that they leave unsaid: a claimant must claim
again if more of its edits have died since its claim, or a delete whose target has just died would be taken for moot.

## Previews and leads

[Both](text-before-markers.md) went into the model before the code. The last bound says how many of them a history may have.

| Peers | Edits | Records | Epochs among them | Previews or leads | States |
|--:|--:|--:|--:|--:|--:|
| 2 | 2 | 2 | any | 2 | 244,093 |
| 2 | 3 | 1 | 0 | 1 | 240,813 |
| 3 | 3 | 0 | 0 | 1 | 173,229 |
| 2 | 2 | 3 | any | 1 | 1,668,105 |
| 2 | 3 | 2 | 0 | 1 | 4,114,983 |

This time it did find two flaws, which are now rules:

- A delete on a lead that is given up was issued again without its target, and the target came later and stayed (`MissingIsNotGone`).
- Two peers could each have a preview made from the other's, so that nobody could send the markers (`PreviewsFromWhole`).

The model lets a peer acknowledge what it has only in a lead, and every promise holds. The code does not go that far.
