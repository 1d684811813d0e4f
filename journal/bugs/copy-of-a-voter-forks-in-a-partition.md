# A voter and its running copy fork the ledger across a partition

- Class: wrong
- State: open
- Found by: an independent tester of the council's fixes
- Cases: none
- Test: `known_issue_a_voter_and_its_running_copy_can_fork_across_a_partition` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** On real peers, one of three voters slept while its copy was started and confirmed. The fleet was then split, with one folder and one other voter on each side. Both sides decided,
and said that the fleet had forked once they met.

**Cause.** One key has two votes.

**Tried.** By reasoning only. The voters could refuse a folder that the roster does not name. But the copy can be named by its own vote and one other, while the third is cut off with the original.
To prevent that, every voter would have to answer for each move of a folder, and a restored voter could not vote until then. Never run a copy.
