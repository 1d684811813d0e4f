# After a write-off, the retry of a lost delete takes other text, since its own was deleted again

- Class: lost
- State: mended
- Found by: an independent tester of the last fixes to reports
- Cases: none
- Test: `the_retry_of_a_lost_rival_takes_no_other_text_once_its_own_is_deleted_again` in `rigs/lab/tests/simulated/returns.rs`, and `the_retry_of_a_lost_edit_deletes_nothing` in `damage.rs` there

**How it showed.** On real peers, the shore and a removed ship had both deleted "40 " from "wind 40 kn NNW". Damage took the shore's delete from every base, and it was named as lost. "40 " was deleted again for the ship's sake.
The shore's client then sent its request again, with no `base`, and left "wind NNW". It holds at 9b56c23, and if the ship has deleted nothing.

**Cause.** A retry of an edit that is named as lost takes effect, by position. [The fix for a delete that is lost with its rival](delete-is-lost-with-its-rival.md) guards the ship's retry against that, but not the rival's.

It needs no rival: any edit before that place, between the loss and the retry, did the same.

**Fix.** The receipt of an edit that deletes and names no base has a hash of the ids that stood there. If the edit is lost, its retry takes effect only on the same ids, and is otherwise `base-too-old`.

**Cost.** Up to six bytes in a receipt, and one look at those ids for each such edit. A lost delete of text that was lost too, and typed again by its own retry, is refused.

**Independent reading.** On real peers, eight lost edits with no base were retried, before and after a kill. None deleted other text, where three did before, and none took effect twice.
One with two patches was refused since a colleague had changed a character between them, though its own targets stood where they had.
