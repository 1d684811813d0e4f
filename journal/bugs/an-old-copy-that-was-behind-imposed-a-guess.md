# An old copy that was behind imposed a guess on a shipmate's order

- Class: wrong
- State: mended
- Found by: `fuzz --voyages`, seed 88 at 00496fe7
- Cases: none
- Test: `an_old_copy_that_is_behind_takes_a_shipmates_order_among_text_that_it_lacks` in `rigs/lab/tests/simulated/merged_orders.rs`

**How it showed.** For 88 s a returning peer showed a shipmate's passages in another order than their author had typed them in. Then it turned them, with a notice.

**Cause.** Both old copies had one stranded passage. The shipmate had it behind some text of the fleet's, and had typed between the two. This peer's old copy was from before that text.
Its order prevailed, so the merge began with a refresh, which put the passage before the fleet's text. Nobody had seen that order, but the shipmate's insert had to yield to it, and followed its anchor past the passage.

**A wrong guess.** We suspected [thin old copies](../thin-old-copies.md), since the seed began to fail with them. With every marker loaded, the same merge gives the same wrong order. Only the later history differs.
Of 300 other voyages, none had a passing order, before them or with them.

**Fix.** A peer whose order prevails, and whose old copy is behind, tries the merge first. If that turns text of either copy, and the other way round turns none, the shipmate's goes first.
The seed's history is the same up to that merge. Letting the shipmate go first whenever the two agree was rejected on reading: two peers that merge at once would break their ties differently.

**Cost.** One or two more passes over the document in such a merge, not timed. The way round changed twice in those 300 voyages.

**Not mended.** A peer that refreshes before it hears from the shipmate shows its guess, and then one of them has to turn. That is [this bug](members-edits-change-sides-in-old-copies.md).
