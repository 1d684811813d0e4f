# A peer waits for good when no disk has the newest ledger

- Class: hang
- State: partly mended
- Found by: `driftline-lab fuzz --folders`, seeds 3470223817 and 3103356159, at b400a554
- Test: `a_peer_joins_again_though_no_disk_has_the_newest_ledger`

**How it shows.** The only voter gets an old or empty disk, while damage takes the ledger of the only other member that had it. In the first seed neither has any ledger.
In the second, the voter goes back to before a restoration, and the other's bases are of a checkpoint that the new history never reaches. That peer waits, and hands its text back as a loss.

**Cause.** A damaged document takes only a base that is as new as its own, and no disk can send one. It takes two harmed disks at once, of two.

**Fix.** A member that holds no checkpoint, is ahead of its ledger and gets nothing from its links puts an empty claim to the council. The decision proves that its ledger is the newest.
It then hands the text of each such base to its user as a loss, drops the base and takes its neighbour's (`repair/lost_history.rs`). That already happened once a busy ledger had passed the base's checkpoint.

**Cost.** One claim, which makes the fleet's feeds begin again.

**What is left.** Edits that only those bases had are in the loss, and are not typed into the document again. The first seed passes. The second fails the checker just as it did before this fix: for such an edit, and for a cut that the second restoration forgot.
