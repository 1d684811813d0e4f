# A dropped folder stays on the disk, for a seal that is never published

- Class: hang
- State: open
- Found by: `driftline-lab fuzz --folders`, seed 1289
- Cases: none
- Test: none

**How it shows.** The folder is out of the lists, and is `leaving` for ever. So it goes on costing its edits. Nothing is lost.

**Cause.** A folder is not dropped while a seal is pending in it. In this seed the voters' rows stay behind the newest checkpoint after a change of leader, in a fleet where nobody types. Why the seal stays is not traced.
