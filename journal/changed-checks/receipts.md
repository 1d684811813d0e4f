# Checks that changed with receipts and notices

See [reports from receipts](../reports-from-receipts.md), [notices](../notices-of-a-new-order.md) and [deletes](../deletes-issued-unchanged.md).

## Strict again

These are from [the list of weaker checks](whole-round.md).

| Check | Now |
|---|---|
| `unchecked`, in the lab | It must equal what the judge works out. Only damage to that peer's own receipts, cases or reports leaves a choice. |
| `unchecked`, from outside | Another peer's lost disk is no reason. |
| Quiet reports on real processes | They are read with `?all=true`. `is_a_bystanders` has gone. |
| `moved` for a follower | Only if its own footing has gone. From outside, the reason that the report gives must be true. |
| A change of sides on a third peer | Every peer's order is compared after every poll, in storms and voyages. |

`left_by_a_write_off` stays, and now asks that the report names the write-off as its cause.

## Other demands

| Check | Change | Why |
|---|---|---|
| The replica that never purges | A delete may name text that is written off. | It is issued again unchanged. Seed 1719924471 had failed. |
| Two scripts in which a shipmate deleted a neighbour or a target | `moved` and `already-gone`, not `exact` | A shipmate is another peer. |
| `a_delete_is_unchecked_if_a_shipmate_…`, two tests | `unchecked`, not `already-gone`. **Weaker.** | No claim carries outcomes, and the markers had gone. |
| Scripts of write-offs | `moved` for `unchecked`, and `absent` for no report | The receipt says more. |
| `an_edit_that_is_deleted_before_its_passage_changes_sides_has_not_moved` | A notice, not `moved` | None of its text changed sides. |
| `an_edit_is_moved_if_its_footing_goes_before_its_author_has_looked` | `moved` | A report goes by the text when its author looks. |
| `an_edit_that_was_given_up_and_lived_on_…` | `moved`, not `exact` | Another peer has deleted its anchor. Whether it was issued again no longer matters. |
| The text crate's tests of stranded edits | They check places alone. | It has no outcomes. |
| Kept folders of the first release | An old report of refused text may lose its position. | That number [went stale](../bugs/report-kept-a-stale-position.md). |
| The checker's "`unchecked`, though cleanup waited" | It lets pass an edit that hangs on a character which its own author deleted, if that marker was discarded before the author held a cut with the edit. **Weaker** for that case. | It [contradicted the judge that demands equality](../bugs/checker-forbade-a-true-unchecked.md), which is unchanged. |

A reader who did not write the last row, c20f08f1, **agrees**. It excuses only the author's own deletes, and only if the record has their discard before the author acknowledged a cut with the edit.
That is the manual's own case of `unchecked`. No scripted test reaches it, and the seed was not run again for this.
