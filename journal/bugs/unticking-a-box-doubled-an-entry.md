# Unticking a box doubled a line that had been appended since it was ticked

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_box_can_be_unticked_after_a_colleagues_entry` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** Ada ticked a box, Bo appended an entry, and Ada loaded the file anew and unticked it. His entry stood twice, with no conflict on it.

**Cause.** The save was nearest to the version from before the tick, against which the entry was newly typed.

**Fix.** No version is chosen that is older than a line from outside which the save has, if that line is new to the path. Such a save may return a line to an earlier wording. A line in doubt that is typed a second time is a conflict, also at the end.
