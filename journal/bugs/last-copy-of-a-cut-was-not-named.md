# Status did not name a last copy if a lost ship's own voters had cut it

- Class: promise
- State: mended
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py carrier_outlives_the_councils_ship`
- Test: `a_carrier_names_its_author_if_only_the_authors_ship_is_known_to_have_the_cut` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** On real peers at 34004ff2, two of three voters were on a ship, with the shore out of reach. It handed its log to a tender, and was lost. The tender said "Every member has them", and `carries_for` was empty.
With two voters ashore it names the author. No earlier program warned either.

**Cause.** For [an author at another site](last-copy-at-another-site-was-not-named.md), the newest cut was taken to show a third disk, unless this peer and the author could have made it alone. Here that third disk was on the same ship.

**Fix.** No disk at the author's site counts (`is_cut_beyond_both`). If that site and this peer have most of the voters, some other member must have acknowledged the cut.

**Cost.** It warns more often where one site has most of the voters. A laptop that is by itself then names that site's authors whose edits are not yet stable, unless it has read that a third site holds the newest cut.

**Independent reading.** On real peers the author was named also after a restart, and beside a retired laptop. It was [not named](last-copy-of-a-stable-cut-is-not-named.md) if the ship's council had removed the shore.
