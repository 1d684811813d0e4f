# An old voter counted itself among the voters that confirm it

- Class: wrong
- State: mended
- Found by: a tester of the core
- Cases: none
- Test: `an_old_voter_does_not_count_itself_among_those_that_confirm_it` and `an_old_disk_counts_no_restored_voter_among_those_that_confirm_it` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** One of three voters was restored or emptied, and reached only a voter that had long been cut off. It called its text `confirmed`, without a line that had reached everyone.

**Cause.** An old disk takes a confirmed neighbour's word once half of the voters are in contact, since one of those has every cut. Here that one was the disk that had forgotten.

**Fix.** A voter must also be fit to vote. That takes answers from enough others that have not lost their memory, so it covers two restored voters of five as well.

**Cost.** A restored voter's text is unconfirmed for as long as it may not vote: one of three while another is away, and a lone voter or a council of copies until `restore-council`.

**Independent reading.** On real peers, the tester's story held with an old and an empty disk. A restored peer with no seat still counted a restored voter, and called its old text
`confirmed`. Such a peer now asks each voter in contact, and counts those that may vote or whose disks are not old (`council/sound_voters.rs`). That costs two new messages,
and a round trip before an old disk is confirmed. Beside voters that all wait for `restore-council`, it stays unconfirmed as they do.

Another tester restarted the restored or emptied voter once more, on real peers, before the restored laptop started beside it and the voter that was cut off. Both times the laptop did not call its old text `confirmed`,
and it was confirmed with the new text once the links were back.
