# Status does not name a last copy if the lost ship's council had removed the shore

- Class: promise
- State: open
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py carrier_outlives_a_ship_that_removed_the_shore`
- Test: that case

**How it showed.** On real peers at 2eaeb763 and at 14b8a757, two of three voters were on a ship, and removed the silent shore. The ship handed its log to a tender, and was lost.
The tender had the only copy, and `carries_for` was empty. Without the removal it [names the author](last-copy-of-a-cut-was-not-named.md).

**Cause.** `carries_for` passes over all that is stable. Here the only members that had to acknowledge it were the ship and the tender.

**Fix.** A peer that is by itself could name a member for stable edits too, if some peer beyond that member's site is removed, and no other member is there. That would also name edits that the removed peer has.
It was written with a simulated test, but its build did not finish in the time left. So it has never run, and is left out: it has not failed, and is still to be tried.
