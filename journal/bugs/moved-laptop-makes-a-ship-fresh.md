# A laptop that moved to a cut-off ship made all its text `fresh`

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Test: `a_laptop_that_moves_to_a_ship_with_no_link_makes_nothing_fresh_there` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** A laptop was carried aboard while the link was down, and its settings said so. For the whole outage every laptop there answered `fresh: true`, and lacked the shore's edits.

**Cause.** `is_site_cut_off` went by the roster's sites, and the council had not heard of the move. So the mover counted as another site in contact.

**Fix.** A link between two sites must be in the tree too, by what its ends say of themselves. Over each local link, each end says whether its side has one (`News::WayOut`).
To leave out local neighbours alone would miss a shipmate that is two links from the mover.

**Cost.** One more kind of news, on local links only.
