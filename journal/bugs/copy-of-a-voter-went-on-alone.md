# A voter and its running copy each went on as the only voter

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_voter_whose_running_copy_became_the_only_one_decides_nothing` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** A copy of a voter ran beside it, and an operator made that voter the only one. The fleet forked for good, in 2 runs of 6.

**Cause.** Each folder had been confirmed while there were three voters, and had its own storage id in its log. Neither looked at which of them the roster names.

**Fix.** A lone voter decides nothing unless the roster names its folder, or an operator has restored the council on it.
That alone stalled a restored voter that was left before its new profile was agreed (fuzz seed 3205414911). So Raft's messages say which folder they come from, and the council shrinks to one voter
only if the roster names that (`a_restored_voter_is_named_in_the_roster_before_it_is_left_alone`).

**Cost.** A byte in each of those messages, or about ten from a folder that has been moved. If the folder that is kept is not the one that the roster names, it needs `restore-council`, and says so. So does a voter that is put back
between its last answer and the decision to leave it alone: it cannot know that the named folder has stopped. A [fork across a partition](copy-of-a-voter-forks-in-a-partition.md) remains.

**Independent reading.** The tester's story held on real peers, 3 of 3. But [two other kinds of folder still decided](unnamed-folder-still-decided-alone.md), and
[two that should have gone on waited](lone-voter-waited-for-a-needless-restoration.md), among them that of fuzz seed 8077709.
