# A write-off waits for good for an empty partial peer beneath another

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 737725159, one of 250 fresh ones
- Test: `rigs/lab/histories/lost-cut-above-an-empty-partial-peer.txt`

**How it showed.** Every peer that holds all folders loses its disk, and so does a partial one. That one's parent is a shipmate that lacks its folders.
With everyone in contact, all three stay `joining`, and the voters' status says that the cut is lost and names the partial one.

**Cause.** Its parent could not fetch those folders while the cut was lost, so it never told the voters that it was drained.

**Fix.** A peer with no document is drained, whatever its parent holds. That costs nothing.
