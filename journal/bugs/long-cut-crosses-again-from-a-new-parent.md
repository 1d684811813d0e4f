# A long cut crosses again from each new parent

- Class: promise
- State: open
- Found by: `a_cut_that_outlasts_a_contact_crosses_once`, when real keys gave it another history
- Cases: none
- Test: `known_issue_a_long_cut_crosses_again_from_each_new_parent` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A ship on 2 kbit/s had fetched a cut of 15 KB over several contacts. Its next call went to another peer at the same site, and it needed as many again.

**Cause.** A cut is coded against [a log of cuts that both ends keep](transfers-begin-again.md), one for each neighbour. The new parent has only the newest and the stable cut, and the ship has neither.
No progress is lost: each parent's log goes on where it was, so the ship pays once for each parent.

**Tried.** On paper only. One log for all parents helps only if they began theirs with the same cut, which a fleet that is being written to does not give. A cure must compare the two cuts by ranges of streams, which is a new protocol.
