# `restore --all` restored the wrong attachments after a backup, or after a rename

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Tests: `going_back_on_a_backup_guesses_at_no_attachment`, `going_back_lists_no_replaced_version_though_its_successor_has_moved`

**How it shows.** On a laptop that was put back from a backup, it revived a file that had been deleted before the moment, and called another too new. And it listed a replaced version again if its successor had since been renamed.

**Cause.** All that an old disk had forgotten was dated by its catching up. A successor was sought only at the old path.

**Fix.** A change whose author made it before the disk was found to be old is noted as having come at some time since that file's last. The peer then says that it cannot tell, also for moments before the backup. A successor is known by its family.

**Left.** It goes by the author's clock. If that was ahead by more than the time since the change, the change is dated by its arrival, as before.
