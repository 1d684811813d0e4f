# After a write-off, a delete was both done again and named as lost, so that its retry deleted other text

- Class: lost
- State: mended
- Found by: an independent tester of the disk fixes, in the simulator
- Cases: none
- Test: `a_retry_of_a_delete_that_was_done_again_after_a_write_off_takes_no_effect` and `an_edit_that_came_home_and_was_written_off_deletes_once_with_its_retry` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** A removed ship deleted "40 " from "wind 40 kn NNW", and came home. Its base and the only voter's were then damaged, and the document was pieced together from an older copy.
The ship deleted "40 " again by itself. A retry of the edit, which named no base, then deleted "kn ".

**Cause.** Two fixes met. One [makes such a delete anew](delete-is-lost-with-its-rival.md). The other [names it as lost](written-off-edit-was-not-named.md), after which a retry takes effect.
It also named a delete that had not been lost, if a rival had taken all its targets: a base keeps no trace of that.

**Fix.** The list of targets says which edits they were of (`reports/rivalled.rs`). One that only deletes is made anew, and never named. One that also inserts is not made anew once it is named, so its retry does all of it.

**Cost.** That list takes the ids of the deletes, and an entry for each edit that both deleted and inserted.

**Independent reading.** In the simulator, both bases were damaged at 24 moments of a return, for a delete and a replacement, with a rival and without. Each took effect once, also with its retry, but in none was the edit named as lost.
On real peers a delete outlived a write-off. A replacement that a write-off took unnamed left neither its old text nor its new, which fdffa09 has since taken up.
