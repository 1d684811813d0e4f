# Two passages that damage has separated may end up in the wrong order

- Class: wrong
- State: cannot be mended
- Found by: a reading of the code
- Cases: none
- Test: `a_passage_that_followed_a_lost_edit_is_kept_and_both_the_loss_and_its_move_are_reported` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** By reading, and later in the simulator; `docs/protocol.md` says so.

**Cause.** An insert names only the character on its left. If the edit that typed that is on no disk, nothing says where it stood: two histories that
differ only in the lost edit's anchor leave the same bytes, and have the passages in different orders.

**Fix.** None is possible once the bytes are gone. It is not silent: the insert is reported as `moved`, and the damage as a loss.

**Cost.** None.

**Independent reading.** The argument holds. But [one such move is not told to its author](move-at-a-write-off-is-not-told-to-its-author.md), who has only the loss.
