# The only voter's original folder, started again after a move, forks the fleet

- Class: wrong
- State: cannot be mended
- Found by: the audits of 0d7b917
- Cases: `original_folder_comes_back`
- Test: `a_rollback_that_leaves_no_trace_forks_the_fleet_in_plain_sight_and_loses_no_saved_edit` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** A fleet of one is copied to another machine, and grows. That machine dies, and the first is switched on. It calls its old text confirmed, and decides alone.

**Cause.** Copying a folder only reads it. So take two worlds: in one the copy is a backup in a drawer, and in the other it has run, and admitted a ship that is now away. The original's
bytes, file times and network are the same in both. In the first it must confirm its text and clean up by itself, so in the second it does too.

**Fix.** None is possible in the program. The manual says to delete the original after a move, or its `birthmark`, which makes it a copy. The ship names the fork, and each side keeps its edits.

**Cost.** None.

**Tried.** Times of access would take every backup for a move, and most systems do not keep them. Waiting at each start for a stranger who might call has no end that is right.

**Independent reading.** The argument holds, and the case fails as it says.
