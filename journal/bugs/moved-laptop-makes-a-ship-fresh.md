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

**Independent reading.** Read, and tried on eight real peers, in 15 rounds. A laptop moved aboard or back, local links stalled and peers were paused. Then the ship was a chain with no way out, a chain with one at its end,
the same with the gateway's local link cut, and healed. `fresh` came right everywhere each time: false within 13 s of the cut, and true within 145 s of a way out. Nothing was found.
