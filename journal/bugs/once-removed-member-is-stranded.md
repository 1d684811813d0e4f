# A laptop that was removed long ago was stranded by a shipmate's return

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `once_removed_member_is_stranded`
- Test: `a_laptop_that_was_removed_long_ago_is_not_stranded_by_a_shipmates_return` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** It took the shipmate's old copy, and its own edits then did not reach a member that it was in contact with.

**Cause.** It took itself for one of that shipmate's crew, and all that was typed on an old copy was stranded.

**Fix.** An old copy [strands only what is typed beside stranded text](bystander-waits-for-a-claim.md), and that [reaches other sites too](returned-members-edits-wait-for-the-council.md).

**Cost.** None of its own.
