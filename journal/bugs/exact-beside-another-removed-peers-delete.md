# An edit is called `exact` though a peer that was removed with its author had deleted its anchor

- Class: wrong
- State: open
- Cases: none
- Test: `known_issue_an_edit_is_exact_beside_the_delete_of_a_peer_that_was_removed_with_it` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** Rarely, in the check from outside: story `comings_and_a_lost_disk`, seed 265277306. A member that was cut off inserted, and a member ashore deleted
the anchor. The link came back, and all showed both edits. Then one order removed both, before a cut had either edit. The author returned first, and was told a final `exact`.
No text was lost.

**Cause.** `Absence::own_side`, in `crates/protocol/src/reports/absence.rs`, takes everyone who is named in the author's removal for its crew. Whatever of theirs no cut
held at that moment is its own side, and so no rival. It does not ask whether the delete was made aboard, or by a member ashore. In the script a cut even has the delete before
the author returns, and the last look passes over its marker. With one removal for each of the two, the same story gives `moved`:
`a_members_delete_is_a_rival_though_it_is_removed_soon_after`. The simulator's checker passes both, since `may_be_aboard` excuses the deletes of any peer that was ever removed, if the author held them.

The next clause, `is_absentees`, excuses in the same way the deletes that no cut has of anyone else who was out of the fleet. That was read, and is not scripted.
Nor is a delete that dies and is issued again only after the author's last look, which may be what happened in the seed.

**Tried.** Nothing, for lack of time. The mend to try: let another peer's delete count as one's own side only if it was made after its author had seen the edit, which its change
would have to say. A smaller one needs no new format: where only another peer's delete is excused, say `unchecked` and not `exact`, or `moved` if that peer is of another site.
Either way a crew's reports become less often `exact`. A delete that has been withdrawn leaves no marker in the fleet's copy, so the look must also read the stranded deletes.
Then narrow `may_be_aboard` to match.
