# An edit is `moved` because another part of its anchor's edit has moved

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 483950723
- Cases: none
- Test: `an_edit_does_not_follow_a_move_that_another_part_of_its_anchors_edit_has_made` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A shipmate's edit typed in several places, and one was in a passage that moved. An edit in one of the others, at the far end of the document, was `moved` though it had kept its place.

**Cause.** [Followers](follower-called-exact.md) are found by whole changes: if one insert goes along, so does all that hangs on any of them. A claim names whole changes too.

**What was tried.** c3b3e67d found followers by inserts. That gave a false `exact` where the old code says `moved`, and was undone.

**Independent reading.** The old and the new code ran side by side on 5,000 random scripts of a crew's edits of several patches, with refreshes, restarts and either laptop as carrier.
520 reports went from `moved` to `exact`. Some two dozen had lost text to their left, and were read by hand. One was false: its anchor had moved in [an edit that no claim lists](follower-of-an-unclaimed-move.md).
Its author can learn of that only by luck, when another part of that edit follows a claimed move. So the fix widened that bug, and a report is meant to err towards `moved`.
`an_edit_follows_an_unclaimed_one_of_which_another_part_follows_a_claimed_move` fails with that fix.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), which has the footing of the edit's passage. No move is traced through another edit.
