# A claim that was no longer needed withdrew text that had come home, and a member's edits with it

- Class: promise
- State: partly mended
- Found by: the story `old_disk`, seed 254048829
- Cases: `neighbours.py needless_claim`, and `needless_claim_of_a_mate_that_has_typed`
- Test: `a_claim_that_waits_for_the_council_is_retracted_once_the_text_has_come` and `known_issue_a_members_edit_is_withdrawn_and_reported_with_text_that_is_claimed_twice` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** Two deletes of a voter in good standing were withdrawn, issued again and reported `exact` (T4). No text was lost.

**Cause.** One of two shipmates had issued their stranded edits again. The other had been locked out, and had those versions a moment later. Over a minute after that, with nothing stranded anywhere and no new checkpoint, all peers withdrew the edits again, and with them what
depended on them. The record has no claims, but this is what a second claim does that waits while the council has no leader: it was repeated until it was decided, wanted or not. The test shows that.

**Fix.** A peer retracts its undecided claim when another's versions of one of its documents have come, and claims the rest anew.

**Cost.** A claim of many documents may have to cross again.

**Tried.** A claim that the leader already has may still be granted. And a holder that the first versions never reach must claim, or the text would wait for a ship that may never return. A member's edit on those versions is then
withdrawn with them. To keep its report quiet would only hide that, and the checker rightly forbids it.

**Runs after the fix.** 254048829 passed, once. Its timing is not seeded.

**A tester's try**, on real peers. The bug showed on an older program, and not with the fix (2 of 2). The rest of a claim of two documents came home, and no text was lost. But if the claimant has itself typed on the stranded text, the claim is not retracted,
since its own edit leaves `ids` not empty: a member's edit was withdrawn and reported, as before (2 of 2).

That is mended too. A claim is now retracted whenever one of its documents is done before the ledger has the claim, as `a_needless_claim_is_also_retracted_by_a_mate_that_has_typed_on_the_text` shows.
