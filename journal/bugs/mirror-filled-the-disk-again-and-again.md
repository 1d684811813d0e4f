# `mirror` filled the disk every five seconds

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: `mirror_fills_the_disk_again_and_again`
- Test: `a_mirror_leaves_room_on_its_disk`

**How it showed.** An attachment fitted on the disk once, and not twice. 12% to 42% of all edits got `disk-full`, with no end.

**Cause.** Its file was written until the disk was full, and that was tried again.

**Fix.** The room is asked for first. `mirror` also leaves the 64 MiB that the peer does.
