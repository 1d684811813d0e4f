# Checks of later holders, readers and the older log

- The simulator's checker fails any change that no client asked for. For [later holders](../putting-text-back.md) it now allows three more, each counted by character: a delete of text that was put back, as far as
  a person had deleted the original; a delete of a client's stranded text, once, if that is then typed again; and a delete, by itself, of what a written-off edit had deleted.
- It let only a damaged peer finish a delete. Now any peer may, if a person's delete named those targets and damage took them from some disk, since [a reader hands them over](../bugs/reader-cannot-finish-a-delete.md).
- The rule `PutBackOnce` is now shown by `text_goes_back_once_though_its_winner_is_cut_off_as_it_types`. In `fuzz --deletions` the notes alone now stop the second holder.
  Those holders now also correct words while they are away.
- Two tests demanded that an edit is lost with the store's head: `an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author` and `a_peer_that_runs_on_without_its_head_keeps_the_stranded_edit_that_is_hit_next`. They now demand that it is kept.
- The test of two ships and an emptied document demands the exact text in all orders. The first ship's loss may now end with its shipmate's note, since they also return together.
- The checker demanded the text of a document that had lost its name under a running peer, even if that wrote the name again. It now demands it only if the next start finds no name.
