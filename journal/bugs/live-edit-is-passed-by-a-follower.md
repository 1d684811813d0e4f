# An edit that was clear of stranded text changed sides with some that is not reported as moved

- Class: wrong
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `an_edit_that_the_carrier_lacked_is_moved_with_its_passage` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `ORDER` in voyage 6640183 at 9b56c23, 1 of 5,700. A peer typed on its old copy, to the left of another's stranded edit. In the end it stood to the right, and neither was reported as `moved`. No text was lost.

**Cause.** The stranded edit was typed in a third peer's passage. A delete of that passage's anchor reached the carrier between its claim and the issue, so the passage moved though the claim said that it would not.
Its author saw that for itself. But whoever typed in another's passage learns of its move only from the claim.

**Fix.** If a change moves unforeseen, and another author's goes along with it, the carrier claims it again before it issues anything.

**Cost.** One more claim each time. An edit that was stranded from birth then needs the council too.

**Tried.** The carrier cannot know of an edit in the passage that it lacks, and that one is still not reported. To claim again after every unforeseen move would mend it. That was built, and the known issue's test passed. But a single laptop's return then waited
for as long as the shore went on deleting: `one_authors_return_does_not_wait_while_the_shore_deletes_what_it_has_typed_beside`. And 3 of 1,000 fresh voyages failed as `LATE` (287516996, 287517005 and 287517491), which pass without it.
They were not traced. It would hold up ordinary returns for the sake of a rare report, so it was left out. To claim again only for another author's passage was not tried.

**Independent reading.** On real peers and in the simulator, while the shore kept deleting. A carrier cannot claim for ever, since each new claim takes a deleted anchor. But [a return can wait](deletes-ashore-put-off-a-return.md) for as long as such deletes go on.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), which has the footing of the edit's passage. No move is traced through another edit.
