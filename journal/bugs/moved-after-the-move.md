# An edit was called `moved` though its anchor had moved before it was typed

- Class: wrong
- State: mended
- Cases: none
- Test: `an_edit_has_not_moved_if_its_anchor_moved_before_it_was_typed` and `it_has_if_its_anchor_moves_again_at_a_refresh_or_at_the_end` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A ship was admitted and lost the council. Its old copy was refreshed, and showed its passage in the new place. Its user typed on there. That edit
ended exactly where it was typed, and was reported as `moved`.

**Cause.** [A follower of a moved anchor is `moved`](follower-called-exact.md), and nothing recorded whether the anchor moved before or after it was typed.

**Fix.** The old copy itself tells one move from two. A passage that has moved is *in place* if it has changed sides with nothing since the old copy, and no text is gone between it and
the nearest character to its left that is not stranded. Each refresh notes which changes hang on a move that is new (`went_along`). In the end a follower is `moved` if it is among those, or its anchor is not in place.

A first form took any move that a refresh showed for a true one, also a shipmate's. `fuzz --voyages` refuted that in one seed of 600. Now the note only narrows the old rule.

**Cost.** A field in the old copy, so the disk's format. One more pass over both copies at a refresh or re-issue, if something has moved before. After damage the old rule holds.

**Independent reading.** By reading, and by [fresh seeds and stories](../runs-of-the-stories.md#returns-and-reports). Nothing was found against this fix.
