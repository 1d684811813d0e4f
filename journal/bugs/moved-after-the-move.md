# An edit was called `moved` though its anchor had moved before it was typed

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `an_edit_is_exact_though_text_came_and_went_before_its_passage` in `rigs/lab/tests/simulated/withdrawals.rs`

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

Seed 2880044284 at 4dcb0fb has the same cause. A passage had moved in an earlier return, and a shipmate brought it home again with what was typed on from it. The shore then deleted text before it, and only after that
did the author look: `known_issue_an_edit_is_moved_because_text_before_its_passage_went_after_it_was_home`. A marker does not say whether its delete had seen the passage, and the second claim only repeats the first one's `moved`.
So the author's copies are the same as after a true second move. Claims would have to list new moves apart from old ones.

**Independent reading.** Of the forgetting, by reading alone: an own move is reported in the commit that finds it, and no later report takes a conflict back, so nothing that was told is lost. Nothing was found.

**Tried, and undone.** 73b31799 had a carrier's claim list the edits that `stayed` with a passage which it issued in place. That mended the second test, on real peers too. But it gave [a false `exact`](carrier-says-that-a-follower-stayed.md), which is worse than a needless `moved`.

Voyage 3778253389 had a needless `moved`, with and without that change. Its edit was typed on a merged old copy, into a passage whose left neighbour a shipmate had just deleted there. It has another history by now, and was not traced.
A script from that account gives a needless `moved` if the shore deletes the same neighbour, and `exact` if it does not: `known_issue_an_edit_is_moved_though_a_shipmate_had_deleted_the_text_before_its_passage`.
By reading, the shore's delete makes the passage `moved`, and the author's old copy never showed that as a move, so nothing counts as in place.

**Tried for that, and left out.** A passage also counted as in place if its anchor was already deleted in the saved old copy, and each new old copy noted in `went_along` what hung on an anchor that it was the first to show as deleted.
That mended the script. But it gave a false `exact` where more text before the passage went after the edit was typed, both aboard and ashore: `it_has_moved_if_more_text_went_after_it_was_typed`.
The note sees only the anchor, and `unmoored` passes over what is deleted in the old copy.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), which has the footing of the edit's passage. No move is traced through another edit.
