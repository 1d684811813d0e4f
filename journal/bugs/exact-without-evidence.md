# An edit was called `exact` though nothing was left to show that

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `exact_after_a_second_removal`, `exact_after_a_shipmate_came_first`, `carried_edits_are_called_exact`, `exact_on_a_retired_laptop`, `exact_on_a_revoked_laptop`, `retired_laptop_says_exact`
- Test: `an_edit_that_a_shipmate_handed_in_is_unchecked_only_if_cleanup_has_taken_the_evidence` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** A ship corrected a line that the shore deleted. The correction stood on another tank's line, and its report was a final
`exact`. It took a shipmate that came home first, a second removal, or a laptop that was retired or revoked. The short check from outside failed by it in 1 run of 90.

**Cause.** A purged marker no longer says who deleted it, and a laptop that is out for good never gets the fleet's copy. In both cases doubt was decided as `exact`.

**Fix.** A fifth outcome, `unchecked`. `exact` now needs a look at the markers, in a copy that holds a cut with the edit. An `exact` that cannot have that look reads
as `unchecked`. The simulator's checker lost its three excuses for this, and fails an `unchecked` of a member that cleanup had waited for.

Finding the truth would take a verdict in the ledger from whoever hands in another's edits. That covers one of the four ways, and was not built.

**Cost.** The disk's format, and an outcome more in the API. In 600 seeds of `fuzz --voyages`, which draws little but such returns, these were the reports. Most of the new
`moved` are [followers](follower-called-exact.md).

| | `exact` | `moved` | `already-gone` | `refused` | `unchecked`: members | retired or revoked |
|---|--:|--:|--:|--:|--:|--:|
| Before | 21,770 | 9,707 | 4,202 | 4,726 | | |
| After | 14,235 | 15,070 | 4,368 | 4,674 | 1,195 | 1,027 |

**Its siblings** have their own files: [whose deletes count](exact-beside-another-removed-peers-delete.md), and [an old disk](old-disk-calls-a-moved-edit-exact.md).

**Independent reading.** The looks in `report_survivors` were read against the stranded path, and nothing was found. [The changed checks](../changed-checks/reports.md) were judged.
