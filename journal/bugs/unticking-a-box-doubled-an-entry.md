# Unticking a box doubled a line that had been appended since it was ticked

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `to_untick_a_box_doubles_no_later_entry` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** Ada ticked a box, Bo appended an entry, and Ada loaded the file anew and unticked it. His entry stood twice, with no conflict on it.

**Cause.** The save was nearest to the version from before the tick, against which the entry was newly typed.

**Fix.** No version is chosen that is older than a line from outside which the save has, if that line is new to the path. A line in doubt that is typed a second time is a conflict, also at the end.

**Tried.** At first such a save could untick the box with no conflict. An independent test showed the price: a stale editor that ticked the box which a colleague had ticked undid another editor's correction in silence. So both wordings stay, as a conflict.
