# Status does not name a last copy if the lost ship's council had removed the shore

- Class: promise
- State: partly mended
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py carrier_outlives_a_ship_that_removed_the_shore`, `carrier_outlives_a_ship_that_retired_the_shore`
- Test: `a_carrier_names_its_author_if_their_ship_had_removed_the_shore` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** On real peers at 2eaeb763 and at 14b8a757, two of three voters were on a ship, and removed the silent shore. The ship handed its log to a tender, and was lost.
The tender had the only copy, and `carries_for` was empty. Without the removal it [names the author](last-copy-of-a-cut-was-not-named.md).

**Cause.** `carries_for` passed over all that is stable. Here the only members that had to acknowledge it were the ship and the tender.

**Fix.** A peer that is by itself names a member for stable edits too, if some peer beyond that member's site is removed, and no other member is there.

**Cost.** It also names edits that the removed peer has. So in a fleet of one station, one field laptop and a removed laptop elsewhere, the field laptop warns whenever it is by itself, and its metric `unsent` is 1.

**Later.** A retired shore counts as a removed one does, and a retired author is named too. `a_carrier_names_its_author_though_the_shore_and_then_the_author_are_retired` shows both.

**Independent reading.** On real peers the case fails without the fix, and holds with it. The author was named also after a restart, after `restore-council`, and by a carrier of the ship's own site.
The fix only adds names, and the other carriers' cases hold. With members at three sites and one removed peer, a laptop by itself named nobody. The needless warning above showed, and went with the next contact.
