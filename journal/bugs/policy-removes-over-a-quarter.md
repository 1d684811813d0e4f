# The policy removed more than a quarter of the fleet

- Class: promise
- State: mended
- Found by: the check from outside
- Cases: none (the story `policy`)
- Test: `a_return_makes_no_room_for_the_policy_to_remove_another` in `crates/protocol/src/council/tests/cleanup.rs`

**How it showed.** Of six members it removed one, and as that one returned, a second.

**Cause.** It counted only the peers that were still removed.

**Fix.** It counts every peer that it has removed within the window, by the history. One of those may be removed again without taking more room.

**Cost.** Each epoch records the fleet's age: about four bytes, and a new format. Cleanup may wait longer for a second silent member, or for an operator.

**Independent reading.** Read, with no finding.
