# Status does not name a last copy if a lost ship's own voters have cut it

- Class: promise
- State: open
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py carrier_outlives_the_councils_ship`
- Test: that case

**How it showed.** On real peers at 34004ff2, two of three voters were on a ship, with the shore out of reach. It handed its log to a tender, and was lost. The tender said "Every member has them", and `carries_for` was empty.
With two voters ashore it names the author. No earlier program warned either.

**Cause.** For [an author at another site](last-copy-at-another-site-was-not-named.md), the newest cut is taken to show a third disk, unless this peer and the author could have made it alone. Here that third disk was on the same ship.

**Fix.** None has been tried. The ledger's `cut_at_one_site` says when one site may have made a cut.
