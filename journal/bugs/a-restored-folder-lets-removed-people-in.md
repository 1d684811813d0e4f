# Restoring a peer's folder let removed people in again

- Class: security
- State: mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_removal_outlasts_a_folder_that_is_put_back`

**How it showed.** Whoever was removed after the backup was made had access again, with their devices.

**Cause.** People are kept only in that peer's folder, so the backup took the only record of the removal.

**Fix.** The disk has an *era*, which changes whenever it turns out to be old or a copy. A device is good only in the era in which it was paired. `status` and the page name those who were signed out.

**Cost.** After a restore, a move or the loss of `data`, every device must be paired again. One slot of eight bytes.

**Not chosen.** To keep removals in a table of the fleet's would spare the other devices. But a removal at sea, on a reader's laptop or in a fleet of one reaches no other disk, and would be undone as before.

**Limit.** A file system that is rolled back to a snapshot shows no sign by itself. Its devices are signed out only when a neighbour shows that the disk is behind.
