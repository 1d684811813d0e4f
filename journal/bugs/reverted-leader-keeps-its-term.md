# A leader that is reverted with its memory can fork the ledger unseen

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_leader_that_is_reverted_with_its_memory_decides_nothing_else_in_its_term` in `crates/protocol/src/council/tests/voters.rs`, `a_leader_that_is_reverted_with_its_memory_forks_in_plain_sight` and `a_fork_within_a_term_is_seen_though_its_marks_are_gone` in `crates/protocol/src/ledger/tests.rs`, and `the_only_voter_forks_in_plain_sight_though_no_clock_shows_the_revert` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** In tests of the council and the ledger alone, not on real peers. Two ledgers that had different entries in one term were taken for one, and kept different settings.

**Cause.** [Histories are told apart by their terms](two-histories-taken-for-one.md), and only a start draws a new one. Raft took a follower's word that it held an index for a vote for the leader's new entry there.

**Fix.** A leader knows of each commit in its term first. So a follower ignores entries from one that knows of fewer than its own ledger has, and a leader ignores a follower that knows of more.
A voter also confirms itself anew, in a new term, at any [proof of a revert](revert-with-memory-used-ids-twice.md).
The only voter moves on to a random term whenever it has slept or stood still (`the_only_voter_forks_in_plain_sight_after_a_standstill`).
And each entry leaves a mark, a hash of it and all before it (`ledger/marks.rs`). Greetings and updates compare those too, so both sides name a fork within one term.

**Cost.** One position in the ledger for each such sleep, after which the policy waits ten minutes, as after any election. Five bytes in a greeting, about ten in an update, and 128 in a whole ledger, or up to 16 KB while a member is behind a lone voter.

**Tried.** The only voter asks nobody, so it forks if it decides before it has any such proof. That cannot be prevented, [as for a rollback](original-folder-comes-back.md).
With more voters, an entry that the first life sent and no voter has yet read as committed can still be taken for the second life's. That follower's marks then differ.

The longer ledger needs its mark at the place where the other ends. It keeps 32, and a lone voter's back to the stable checkpoint, up to 4,096. Beyond that the fork is seen only in the epochs or a cut, as before
(`known_issue_a_fork_within_a_term_is_unseen_once_its_marks_are_gone`). To keep them all would add 4 MB a year to a busy fleet's ledger, which each newcomer fetches before anything else.

**Independent reading.** By reading, `is_sound` drops no more of a sound leader's messages than an append that the ledger has overtaken, which a lost packet would cost too.
On real peers, with one voter and with three, cleanup went on after some fifty steps of the clocks and thirty standstills. No leader was reverted.

**A later reading.** The marks named no false fork on real peers, in 176 random faults, nor when peers that were 90 entries and a restoration behind came back and took the seats. A lone voter that was put back with its memory forked in plain sight, as it did before the marks, so that run does not test them.

**The cure.** Where the marks are gone, an update has [a digest of the parts that it leaves out](../old-disks-without-guessing.md). A reader that differs there names the fork.
