# A leader that is reverted with its memory can fork the ledger unseen

- Class: wrong
- State: open
- Cases: none
- Test: `known_issue_a_leader_that_is_reverted_with_its_memory_forks_unseen` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** In a test of the ledger alone, not on real peers. Two ledgers that had different entries in one term were taken for one, and kept different settings.

**Cause.** [Histories are told apart by their terms](two-histories-taken-for-one.md), and only a start draws a new one. Within a term, only differing epochs, or a cut or a checkpoint that goes back, show a fork.

**Fix.** None yet. Leave memory out of snapshots, or restart the peer after a revert before it is connected.

**Cost.** None.

**Tried.** Nothing was built. A voter could confirm itself anew at the sign that already makes a peer take new ids. A revert with no sign would need a hash of the entries.
