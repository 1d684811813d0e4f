# After a restored disk, a running logger was never imported again

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: `after_a_restored_disk_a_logger_is_never_imported_again`
- Test: `a_logger_is_still_imported_after_its_peer_has_lost_some_of_its_lines`

**How it showed.** A peer came back from a backup without three readings. `mirror` set the logger's file aside, and all later readings stayed there.

**Cause.** A file that is set aside has no base, so that it is never removed. If the logger wrote first, the import waited for the lost edits for good.

**Fix.** If a program may be writing, a copy is set aside. The file itself keeps its base, which no longer asks for the lost edits.
