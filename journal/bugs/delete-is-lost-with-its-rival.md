# A delete that was `already-gone` is undone when a write-off gives up the rival delete, and its author is not told

- Class: lost
- State: cannot be mended
- Found by: the fuzzer
- Cases: `last_copies.py only_a_retired_laptop_has_the_delete`
- Test: `a_delete_that_was_already_gone_is_not_lost_with_its_rival` and `a_retired_authors_delete_is_not_lost_with_its_rival` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** Fuzz seed 400409692, once a remnant could pass a damaged peer. A removed ship and the shore had deleted the same words. The ship came home. Then every base that had the shore's delete was damaged,
and the document was pieced together from an older copy. The words came back for everyone. The shore's delete was reported as lost to its author. The ship's still said `already-gone`, and no loss named it.

**Cause.** A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. From then on it rests on the rival.

**Fix.** The author keeps the targets of each delete that came home, whoever issued it (`reports/rivalled.rs`). Once it holds a later write-off, it deletes those that are live again, as `recovery/unfinished.rs` does for targets that damage has taken.

**Cost.** A list on disk that is never shortened, with an entry for each return of a document that had a delete. After a write-off, each start looks once at the documents that were listed before it.

**A retired author.** No member knew its targets, so the text stayed. Now a claim lists, by document, the targets that its deletes leave out because a cut has deleted them. After a write-off every member deletes those that are live again.
That is safe even if the claim was never acted on, since a cut had deleted them. On real peers the text stayed before this, and goes with it. It costs a field in each claim, kept for ever: about two bytes for each range that both sides had deleted.
Several members may delete the same text at once. A first form also listed targets that an earlier write-off had taken. That gave eight times the routed bytes in `two-lost-disks` at 12 kbit/s, and its test failed.

**What is left.** Only the author knows the targets of a delete that needed no claim, having been made on an old copy, those that a rival took between the claim and its issue, and those that [do not fit in the claim](claim-with-many-rivals-outlasts-each-contact.md). If it is retired or loses the list, that text stays.
To claim those too would restart the fleet's feeds for each such edit, and to keep them in the change would break the rule on which purging rests.
The tests are `known_issue_a_retired_authors_delete_that_needed_no_claim_is_lost_with_its_rival` and `known_issue_a_retired_authors_delete_is_lost_with_a_rival_that_came_after_its_claim`. In both the text goes if the author is not retired.

**Independent reading.** On real peers with damaged bases, with and without a kill of the author just after the write-off. The first form kept only the targets that the new version did not name. Where the damage took
that version too, half of the delete was done again, which left a text that nobody had written. It now keeps them all. The same run showed [a write-off that went unreported](write-off-went-unreported.md).

**Independent reading.** On real peers, a plain delete was done again whole. But keeping all the targets made a new bug: [half of a replacement was done again](half-of-a-replacement-was-done-again.md).

**Independent reading.** Of the list in the claim. On real peers a retired author's delete held. By reading, no limit refuses a claim short of 16 million ranges. But with 20,000 rivals a return at 8 kbit/s took three times as long, and
[it can outlast each contact](claim-with-many-rivals-outlasts-each-contact.md). And [the rival's retry deletes other text](retry-of-a-lost-rival-deletes-other-text.md).
By reading alone, the list also leaves out text that an earlier write-off had put in doubt and kept.

**The cure.** [A delete is now issued again unchanged](../deletes-issued-unchanged.md), so none rests on a rival, and claims list no targets. The two cases that were left are
`a_retired_authors_delete_outlasts_a_rival_that_its_claim_knew_nothing_of`. Their old tests went further, and destroyed every member's copy of both deletes. They now demand the reported losses.

**Reopened.** If damage destroys every member's copy of both deletes, and the author is retired, the text comes back, against S5, though the retired laptop still has its delete.
`a_destroyed_delete_that_needed_no_claim_is_reported_lost_with_its_rival` demands only the report. 
An operator can now take that laptop's word, by `bring-home`: `a_destroyed_delete_comes_home_from_its_retired_authors_folder`. No peer may do so unasked, since retiring promises that the key changes nothing more.
`known_issue_a_destroyed_delete_of_a_retired_author_is_not_made_again_unasked` shows that.

**Why no program can mend the rest.** The members have only the delete's id, in a cut. A retired laptop that names its targets may be telling the truth, or its new owner may have chosen them, and the members see the same bytes.
A signature would not help, since that owner has the key, and a hash of each edit would be destroyed with the edit. To believe it would let any retired key delete any text after a write-off. So a person must vouch for the folder.

**A digest in the cut?** A hash need not die with its edit: if each checkpoint had a digest of each stream, members could check a retired laptop's delete against it. So the argument holds only for the present ledger. It was not built.
It changes what a checkpoint signs, the retired laptop would have to keep every change of that stream since the last digest, and a peer that lacks a folder cannot compute one.
