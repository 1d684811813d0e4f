# A write-off can take text that a sound partial peer still holds

- Class: lost
- State: open
- Found by: `driftline-lab fuzz --folders`, seeds 2222155763, 1724637442, 3082893015 and 385782633: about one in 3,000
- Test: none. Those seeds failed on a build from just before a6b8b414.

**How it shows.** Every full peer has lost part of the cut, all members are in contact, and the council writes that off. A partial peer had some of it.
In seed 1303906610, which may have another cause, a peer that had the text had reported no loss when it was judged. In the shrunk history, its report came four seconds later.

**Cause.** Only the first seed was read. The holder hung beneath a partial shipmate, by which its text seems not to have reached the voter. A write-off does not wait for a partial peer to be starved, so being in contact was enough.

**What would mend it.** Before a write-off, each partial member must have had an idle link to a peer that holds all its folders. One whose parent does not must look for another.
