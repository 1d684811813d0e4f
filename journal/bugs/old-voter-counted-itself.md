# An old voter counted itself among the voters that confirm it

- Class: wrong
- State: partly mended
- Found by: a tester of the core
- Cases: none
- Test: `an_old_voter_does_not_count_itself_among_those_that_confirm_it` and `known_issue_an_old_disk_counts_a_restored_voter_among_those_that_confirm_it` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** One of three voters was restored or emptied, and reached only a voter that had long been cut off. It called its text `confirmed`, without a line that had reached everyone.

**Cause.** An old disk takes a confirmed neighbour's word once half of the voters are in contact, since one of those has every cut. Here that one was the disk that had forgotten.

**Fix.** A voter must also be fit to vote. That takes answers from enough others that have not lost their memory, so it covers two restored voters of five as well.

**Cost.** A restored voter's text is unconfirmed for as long as it may not vote: one of three while another is away, and a lone voter or a council of copies until `restore-council`.

**Tried.** A restored peer with no seat still counts a restored voter, which takes two lost disks and a third voter that is cut off. Contact does not say whose disk is old, and a confirmed
neighbour passes on nothing of those behind it. That needs a new message, for which there was no time.
