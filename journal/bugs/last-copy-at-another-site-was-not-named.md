# Status did not name a last copy whose author was at another site

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `carrier_moves_site`, `carrier_at_another_site`
- Test: `a_carrier_that_has_moved_names_its_author_until_the_edits_have_left` and `a_carrier_at_another_site_names_its_author_even_if_their_own_council_has_cut_the_edits` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** A laptop on a tender, or one that had gone ashore at a camp, alone had a dead laptop's entries. It said "Every member has them", with `driftline_unsent 0`.

**Cause.** `carries_for` counted an absent author only at this peer's present site.

**Fix.** It counts any absent author with edits here that no cut has. A cut that the two could have made alone does not count while this peer is by itself.

**Cost.** It warns more often. A laptop that loses its link names those who typed in the last half minute before, and has `driftline_unsent 1` until it is back, since it cannot know who else has their edits.

**Independent reading.** On real peers, the author was named by a tender, and by a removed laptop that had the entries at second hand. It was [not named](last-copy-of-a-cut-was-not-named.md) if its own ship had most of the voters.
