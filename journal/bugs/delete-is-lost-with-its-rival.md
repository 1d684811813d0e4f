# A delete that was `already-gone` is undone when a write-off gives up the rival delete, and its author is not told

- Class: lost
- State: partly mended
- Cases: none
- Test: `a_delete_that_was_already_gone_is_not_lost_with_its_rival` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** Fuzz seed 400409692, once a remnant could pass a damaged peer. A removed ship and the shore had deleted the same words. The ship came home. Then every base that had the shore's delete was damaged,
and the document was pieced together from an older copy. The words came back for everyone. The shore's delete was reported as lost to its author. The ship's still said `already-gone`, and no loss named it.

**Cause.** A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. From then on it rests on the rival.

**Fix.** The author keeps the targets of each delete that came home, whoever issued it (`reports/rivalled.rs`). Once it holds a later write-off, it deletes those that are live again, as `recovery/unfinished.rs` does for targets that damage has taken.

**Cost.** A list on disk that is never shortened, with an entry for each return of a document that had a delete. After a write-off, each start looks once at the documents that were listed before it.

**What is left.** The text shows until its author has passed the write-off. If that laptop is retired first, or loses the list, the text stays: the test is `known_issue_a_retired_authors_delete_is_lost_with_its_rival`.
No member knows of the targets then. To keep them in the change would break the rule on which purging rests.

**Independent reading.** On real peers with damaged bases, with and without a kill of the author just after the write-off. The first form kept only the targets that the new version did not name. Where the damage took
that version too, half of the delete was done again, which left a text that nobody had written. It now keeps them all. The same run showed [a write-off that went unreported](write-off-went-unreported.md).
