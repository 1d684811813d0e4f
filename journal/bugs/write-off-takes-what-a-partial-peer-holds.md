# A write-off could take text that a sound partial peer still held

- Class: lost
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 2222155763, 1724637442, 3082893015 and 385782633: about one in 3,000
- Test: `rigs/lab/histories/lost-cut-beneath-a-partial-shipmate.txt`, `rigs/lab/histories/lost-cut-beneath-an-old-disk.txt`, `a_write_off_waits_for_a_holder_that_reaches_only_a_shipmate_without_its_folder`

**How it showed.** Every full peer had lost part of the cut, all members were in contact, and the council wrote that off. A partial peer had some of it.

**Cause.** In the three seeds that were read, the holder hung beneath a shipmate that lacked one of its folders. A parent joins its children's folders, but only from a list that is as new as its own checkpoint,
and no full peer had one. So nothing of that folder passed. A write-off did not wait for a partial peer's word, so being in contact was enough.

**The fix.** If any member is partial, a starved voter asks each member in contact whether it is drained: its parent can take all its folders, and their link is idle. One whose parent cannot leaves it for two minutes.
The write-off waits until all have said so for 30 s. Full peers are asked too, since one can also hang beneath a partial shipmate.

**What it costs.** A member that can reach no other parent holds the write-off up, even if it has none of the text, until it can or an operator runs `restore-council`. It is cut off for two minutes in every ten meanwhile.

**Not chosen.** Joining from an older list breaks `join-no-older`. Waiting for a partial peer to be starved would never end, since it can hold the checkpoint.

That wait loses nothing, and is [a bug of its own](write-off-waits-for-a-cut-off-holder.md).
