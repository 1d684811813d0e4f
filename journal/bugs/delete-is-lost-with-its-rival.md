# A delete that was `already-gone` is undone when a write-off gives up the rival delete, and its author is not told

- Class: lost
- State: open
- Cases: none
- Test: `known_issue_a_delete_that_was_already_gone_is_lost_with_its_rival` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** Fuzz seed 400409692, once a remnant could pass a damaged peer. A removed ship and the shore had deleted the same words. The ship came home. Then every base that had the shore's delete was damaged,
and the document was pieced together from an older copy. The words came back for everyone. The shore's delete was reported as lost to its author. The ship's still said `already-gone`, and no loss named it.

**Cause.** A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. From then on it rests on the rival.

**Tried.** No change to the code. To keep the targets in the change would break that rule, on which purging rests. It takes damage to every current copy of one document.
Left to try: the author could keep the targets with its report, and delete any that a write-off brings back, as `recovery/unfinished.rs` does for targets that damage has taken.
