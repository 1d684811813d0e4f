# A voter and its running copy fork the ledger across a partition

- Class: wrong
- State: mended
- Found by: an independent tester of the council's fixes
- Cases: none
- Test: `a_voter_and_its_running_copy_do_not_fork_across_a_partition` in `rigs/lab/tests/simulated/lost_council.rs`, and `a_voter_and_its_running_copy_never_both_make_a_majority` in `crates/protocol/src/council/tests/voters.rs`

**How it showed.** On real peers, one of three voters slept while its copy was started and confirmed. The fleet was then split, with one folder and one other voter on each side. Both sides decided,
and said that the fleet had forked once they met.

**Cause.** One key has two votes.

**Fix.** To be confirmed, the copy shows its fence to voters that overlap every majority. They now keep each voter's latest fence on disk, and every message of Raft carries those (`council/fences.rs`).
A process with an earlier fence is ignored and told so. It must be confirmed anew, which a minority cannot do for it. A leader or candidate that hears of a new fence begins again, since it may have counted the earlier process.

**Cost.** About six bytes for each voter in each message of Raft. An original that wakes after its copy has run must be confirmed, as after a start.
A machine that is cloned with its memory has one fence for both, and is as [one that is reverted](reverted-leader-keeps-its-term.md).

**Independent reading.** On real peers the partition forked the older program, and now only one side decided. Beside a running copy, 112 motions were each decided within a second, with about twice as many elections. In four fleets of six, through 176 kills, pauses, emptied and restored disks, zeroed sectors, removals and changes of voters, no voter was superseded, and each of 11,044 appends stood once.
