# Some edits that cross get no conflict

- Class: wrong
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** Two changes to one passage merge unmarked if no checkpoint proves that they crossed, or if each side has deleted around the other's change. A short line that is moved can undo a delete.

**Cause,** by reading. Conflicts are inferred from seals, and those cases leave no proof. See [seals when behind](../seals-when-behind.md) and [marks that last](../marks-that-last.md).
