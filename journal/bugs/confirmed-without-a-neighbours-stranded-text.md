# A peer was `confirmed` and `fresh` without stranded text that its neighbours showed

- Class: wrong
- State: mended
- Found by: a tester, and the story `comings_and_a_lost_disk`, seed 254048817
- Cases: none
- Test: `a_restarted_peer_is_not_confirmed_without_the_stranded_text_that_its_neighbour_shows` and `an_emptied_laptop_is_not_confirmed_without_what_a_returning_shipmate_has` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A voter that had just started said `confirmed` without up to 54 characters that all other members showed (F3). An emptied laptop said so without 188 of its crew's, which it had shown before (F2). All arrived within a minute of their clocks.

**Cause.** Stranded changes are in no feed, so a neighbour that shows them says that it owes nothing. And the emptied laptop was admitted a moment before its shipmate, whose word did not count until then.
Nor did it know that its disk had been emptied: that shows by its row, and a removed peer loses its row.

**Fix.** With what it owes, a peer names the documents in which it shows stranded changes, or a peer above it does (`replication/withheld.rs`). While any neighbour names one, a peer is not confirmed, and that document is not `fresh`.
A disk that may be old also waits until each linked shipmate has been admitted, and has sent what it has. The disk of a peer that has been removed, and holds no checkpoint, now counts as one.

**Cost.** A byte or two in each word on what is owed, and the names. A peer that starts beside a returning ship is not confirmed until that ship's edits are home, and if its disk is old its reads wait for up to four minutes. An old disk on a ship that returns is confirmed half a minute after the last admission.
Beyond 16 such documents none is named, and none is `fresh`. Text elsewhere in the tree was [waited for later](confirmed-without-text-in-another-branch.md). A removed laptop at another site is not: to wait for nothing of it is what a removal is for.

**Runs after the fix**, one each, whose timing is not seeded. 254048817 passed. The tester's `x_olddarker` 9001 and 9002 no longer broke F3, and still [broke T4](bystander-waits-for-a-claim.md).

**A tester's try**, on real peers. Copied and emptied disks among typing shipmates, in a returning crew, and as voters beside 18 stranded documents were all confirmed once the council was back, also with the ship gone. Two faults are new, both beside a ship that must fetch much over a thin link before it can claim.
[An old disk refused reads past its four minutes](old-disk-waited-out-a-slow-return.md) while contact with the voters comes and goes, since each return renews its patience (15 minutes in 2 of 9 runs, 7 to 11 in 4). And [a restarted peer](unconfirmed-beside-a-slow-return.md) said that it had compared with no member, names no cause, and refuses `import --replace` (18 minutes, 2 of 2).
