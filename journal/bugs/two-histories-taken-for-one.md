# Two histories of the ledger were taken for one, and saved edits vanished

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `restored_voters_lose_saved_edits`, `restored_voters_split_the_text`, `one_laptops_backup_wipes_the_fleets_edits`, `one_laptops_backup_differs_for_good`
- Test: `histories_that_differ_only_in_a_setting_are_told_apart_whichever_is_longer` in `rigs/lab/tests/simulated/forks.rs`

**How it showed.** Voters were put back from a backup and went on. Then a peer came with a ledger from the days that had been dropped. The longer
ledger replaced the shorter. An edit that had reached everyone was then on no peer, or two peers read "120 Nm" and "140 Nm" for good.

**Cause.** A fork was seen only in the epochs, in a lone voter's terms, and in numbers that went back. Histories that differed in checkpoints, a
give-up, the voters or the settings passed.

**Fix.** Every voter's fence is now a random number of terms further on, as a lone voter's was, and the ledger lists the end of every term
(`ledger/trail.rs`). Voters forget only across a start, so two histories part at a term that only one has. The odds that they draw the same are one in
2²⁴. A hash of the entries would not do: the longer ledger would need the hash of every index that another may have stopped at. An update whose cut
lacks an edit of the last is refused too.

**Cost.** The formats of the disk and the wire. The ledger grows by one position for each election: 16 bytes in memory, and about 8 on the wire. Terms take 4 to 6
bytes in Raft's messages and in updates, where they took one or two.

**Independent reading.** Terms are as sure as a hash across starts, but [not for a leader that keeps its memory](reverted-leader-keeps-its-term.md). No story of a fork failed with the random step taken out, so
`one_laptops_newer_backup_takes_no_edit_away_and_is_named_whichever_ledger_is_longer` was added, which does. By arithmetic, `Position::LIMIT` is some 33 million starts of voters away.
