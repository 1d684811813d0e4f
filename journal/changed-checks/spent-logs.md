# Changed checks: spent logs, the founding cut, and `changed-sides`

By the author of the changes. All rows have had [a second reader](since-b400a554.md).

| Check | Before | Now | Why it is as strict |
|---|---|---|---|
| What a running peer may lose with its store's head (`fleet/damage.rs`) | After any loss in the store, every readable change to a document with a hole was excused, if the next start found no loss. None was if it found one. | Only the changes that the blow took from their slots, and that were readable just because a disk with no head also reads its spent log. They are excused once there is a new head. | The same blow with the head spared has always excused just these: the judge finds them by putting the head back on a copy. It excuses **more** in one case, when another blob has vanished too (seed 2579587306), and less in all others. The loss must still be reported. |
| What a write-off kept (`check/fleet_record.rs`) | A base of the founding checkpoint counted as empty, unless some peer had acknowledged that. | It holds the founding cut. | **Stricter.** The first text was taken for written off, so a true `exact` failed (seed 502288150 with folders), and its loss would have passed. |
| `moved` by `changed-sides` (`check/reports.rs`) | Any claim in the document would do, which [a reader called weaker](since-the-first-release.md#weaker-than-at-d614c6e3). | The edit or its anchor was issued again, or else its author has a notice that names it. | **Stricter.** On real peers any notice in that document will do, since clients are given no ids. A peer that has dropped old notices is judged as before. |
| An outcome after receipts were lost (`fleet/outcomes.rs`) | The one for all doubtful receipts kept, or the one for all of them lost. | Also the one for only those kept whose edits deleted the anchor. | It passes **one more answer**, `footing-gone`, and only where the author deleted both anchor and footing in edits whose receipts are in doubt. That was the true answer of an old disk in seed 2665397807 with folders, and `neighbour-gone` passed there already. |
| Retries after damage to the only holder of a cut (`fuzz/storm/lost_cut.rs`) | None was sent, which [a reader noted](whole-round.md#new-checks-that-step-round-an-open-bug). | They are sent and judged like any others. | **Stricter.** |
| Passing orders (`fuzz/voyages.rs`) | An edit was held to what its author saw in the last text only. | Also in every order that any peer has given notice of. | **Stricter.** |
| `a_peer_that_runs_on_without_its_head_loses_only…` | It struck before the peer had a ledger, and demanded exactly one lost edit. It failed at 8497f742, since none was lost. | It strikes just after the ledger has come, with the same demands. | The new audit reads the stranded changes, and so finds the damage while the old log is still there. The old set-up is kept as a second test, which demands no loss. |
| The end of `absent` (`fleet/outcomes.rs`) | A report could go back to its earlier verdict only in a poll with no look. | Also in one whose look finds no evidence. | A look without evidence has always left the earlier verdict standing, but the judge took `absent` for that verdict (seed 499968695 with folders). Only exactly the verdict from before passes, and only if the edit is no longer undone. |
| A report's text after a write-off (`check/reports.rs`) | A sound author owed all of it. | It may lack the characters that an edit in the write-off's cut had deleted. | **Weaker.** The edit was compacted, and a marker has no text, so no disk of its author has those (seed 499968695 with folders, at b400a554). Whatever was deleted later is still owed, and so is the report. |
