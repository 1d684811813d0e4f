# A leader that is reverted with its memory can fork the ledger unseen

- Class: wrong
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `a_leader_that_is_reverted_with_its_memory_decides_nothing_else_in_its_term` in `crates/protocol/src/council/tests/voters.rs`, and `known_issue_a_leader_that_is_reverted_with_its_memory_forks_unseen` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** In tests of the council and the ledger alone, not on real peers. Two ledgers that had different entries in one term were taken for one, and kept different settings.

**Cause.** [Histories are told apart by their terms](two-histories-taken-for-one.md), and only a start draws a new one. Raft took a follower's word that it held an index for a vote for the leader's new entry there.

**Fix.** A leader knows of each commit in its term first. So a follower ignores entries from one that knows of fewer than its own ledger has, and a leader ignores a follower that knows of more.
A voter also confirms itself anew, in a new term, at any [proof of a revert](revert-with-memory-used-ids-twice.md).
The only voter moves on to a random term whenever it has slept or stood still (`the_only_voter_forks_in_plain_sight_after_a_standstill`).

**Cost.** One position in the ledger for each such sleep, after which the policy waits ten minutes, as after any election.

**Tried.** The only voter asks nobody, so it forks if it decides before it has any such proof. That cannot be prevented, [as for a rollback](original-folder-comes-back.md). If no clock has shown the revert either, the fork is seen only in the epochs or a cut: the longer ledger would need a hash of every entry.
With more voters, an entry that the first life sent and no voter has yet read as committed can still be taken for the second life's.

**Independent reading.** By reading, `is_sound` drops no more of a sound leader's messages than an append that the ledger has overtaken, which a lost packet would cost too.
On real peers, with one voter and with three, cleanup went on after some fifty steps of the clocks and thirty standstills. No leader was reverted.
