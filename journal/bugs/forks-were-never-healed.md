# The saved edits of a fork's abandoned side never came home

- Class: wrong
- State: mended
- Found by: a reading of the limits
- Test: `the_edits_of_a_forks_abandoned_side_come_home_once` and `a_rename_on_the_abandoned_side_comes_home` in `crates/daemon/tests/processes/forks.rs`

**How it showed.** After any fork, the manual had people export one side, and copy its differences by hand.

**Cause.** Files have no ids, so an import could not tell one side's edits from the other's.

**Fix.** `driftline bring-home` reads the abandoned folder itself, and merges by ids. [The design.](../healing-a-fork.md)

Renames come home too, unless this side has renamed the document since. So do trashings, if the text here is what was trashed there. The command names any other difference.

**By design.** An operator chooses a side, and its peers join anew. The edits are listed by the command, and are not in `driftline reports`.
