# After a write-off, the retry of a lost delete takes other text, since its own was deleted again

- Class: lost
- State: open
- Found by: an independent tester of the last fixes to reports
- Cases: none
- Test: `known_issue_the_retry_of_a_lost_rival_deletes_other_text_once_its_own_is_deleted_again` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** On real peers, the shore and a removed ship had both deleted "40 " from "wind 40 kn NNW". Damage took the shore's delete from every base, and it was named as lost. "40 " was deleted again for the ship's sake.
The shore's client then sent its request again, with no `base`, and left "wind NNW". It holds at 9b56c23, and if the ship has deleted nothing.

**Cause.** A retry of an edit that is named as lost takes effect, by position. [The fix for a delete that is lost with its rival](delete-is-lost-with-its-rival.md) guards the ship's retry against that, but not the rival's.

**Tried.** Nothing: there was no time. The fix was not undone, since without it a saved delete is undone with no client's doing, while this needs a retry with no `base` after the same double damage.
To refuse such a retry with `MaybeSavedBefore` might mend it.
