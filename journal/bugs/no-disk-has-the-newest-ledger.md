# A peer waits for good when no disk has the newest ledger

- Class: hang
- State: open
- Found by: `driftline-lab fuzz --folders`, seeds 3470223817 and 3103356159, at b400a554
- Test: `known_issue_a_peer_waits_for_good_when_no_disk_has_the_newest_ledger`

**How it shows.** The only voter gets an old or empty disk, while damage takes the ledger of the only other member that had it. In the first seed neither has any ledger.
In the second, the voter goes back to before a restoration, and the other's bases are of a checkpoint that the new history never reaches. That peer waits, and hands its text back as a loss.

**Why it is open.** It takes two harmed disks at once, of two. The fuzzer draws that, rarely.
A cure would treat such bases as an old copy, as after a fork. It needs proof that the ledger which the peer is ahead of is the council's newest.
