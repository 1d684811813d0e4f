# An edit was called `moved` though its anchor had moved before it was typed

- Class: wrong
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `an_edit_has_not_moved_if_its_anchor_moved_before_it_was_typed`, `an_edit_has_not_moved_with_an_anchor_that_moved_in_an_earlier_return` and `it_has_if_its_anchor_moves_again_at_a_refresh_or_at_the_end` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A ship was admitted and lost the council. Its old copy was refreshed, and showed its passage in the new place. Its user typed on there. That edit
ended exactly where it was typed, and was reported as `moved`.

**Cause.** [A follower of a moved anchor is `moved`](follower-called-exact.md), and nothing recorded whether the anchor moved before or after it was typed.

**Fix.** The old copy itself tells one move from two. A passage that has moved is *in place* if it has changed sides with nothing since the old copy, and no text is gone between it and
the nearest character to its left that is not stranded. Each refresh notes which changes hang on a move that is new (`went_along`). In the end a follower is `moved` if it is among those, or its anchor is not in place.

A first form took any move that a refresh showed for a true one, also a shipmate's. `fuzz --voyages` refuted that in one seed of 600. Now the note only narrows the old rule.

**Cost.** A field in the old copy, so the disk's format. One more pass over both copies at a refresh or re-issue, if something has moved before. After damage the old rule holds.

**Independent reading.** [Fresh seeds of `fuzz --voyages`](../runs-of-the-stories.md#returns-and-reports) found two more. In 551203594 the anchor had moved with no claim to say so, an edit was typed in its new place, and both died again.
The peer still remembered the old move. It now forgets its own findings when it withdraws an edit again, as a start always did.

**Still open.** In 771209738, one seed of 12,000, text came to stand just before a moved passage after the last edit was typed, and was deleted. That counts as a new move, so the edit is `moved` without need:
`known_issue_an_edit_is_moved_because_text_came_and_went_before_its_passage`. To tell it from a true move, each edit would have to keep the neighbour that its passage had then. That was not built.

**After it was home.** Seed 2880044284 at 4dcb0fb had a like cause. A passage had moved in an earlier return, and a shipmate brought it home again with what was typed on from it. The shore then deleted text before it, and only after that
did the author look: `an_edit_has_not_moved_if_text_before_its_passage_went_after_it_was_home`. A marker does not say whether its delete had seen the passage, and the second claim only repeated the first one's `moved`.
So the author's copies were the same as after a true second move.

That is mended. The carrier can tell, so its claim lists as `stayed` the edits that hang on a passage which it issues in place. An author does not take an edit for a follower if every claim on it says so.
If that has ceased to be true when the claim is granted, the carrier claims again (`it_has_if_that_text_went_before_the_mate_issued_the_passage`).
A carrier that has merged a shipmate's old copy, or withdrawn edits alive, lists none, and then the old rule holds. It costs a field in each claim, so the formats of the disk and the wire, and the same pass over both copies on a carrier as on an author.

**Independent reading.** Of the forgetting, by reading alone: an own move is reported in the commit that finds it, and no later report takes a conflict back, so nothing that was told is lost. Nothing was found.

**Fuzzing the claims' `stayed`.** 2,000 plain seeds and 500 with `--backups` from 3778253361 passed. Of 1,000 with `--voyages`, 3778253389 has a needless `moved`, and has it without this change too.
That edit was typed on a merged old copy, into a passage whose left neighbour a shipmate had just deleted there. The shipmate then carried the passage, and the author issued the edit itself. It was not traced further, and has no test of its own.

**Independent test.** On real peers, the edit is `exact` with no delete, with an insert before the passage, and with a delete after it is home, where it was `moved` before. It is `moved` if the delete comes before or during the mate's return, or if it was typed before the first move. But [a carrier that has heard of the delete](carrier-says-that-a-follower-stayed.md) brings a false `exact`.
