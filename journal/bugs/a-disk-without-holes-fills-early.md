# A disk without sparse files is full before the peer expects it

- Class: hang
- State: open
- Found by: a reading of redb's source
- Test: the case `a_volume_without_holes_is_full_too_soon`, which is expected to fail
- Cases: `a_volume_without_holes_is_full_too_soon`

**How it shows.** On exFAT, a commit fails for lack of room although the peer's own checks have found enough. At e63e2eff, under exfat-fuse, that was with 43 MiB free, where ext4 went on. NTFS, and whether cleanup can then free any, have not been tried.

**Cause.** redb doubles its file when it grows: one was 108 MiB long, with 54 used. `disk/room.rs` keeps back 16 MiB, which is enough only where the unused half takes no room.

**Two cures were considered, and neither was built,** for lack of time. To keep the table's length free would refuse edits on a volume that is a third full.
To let the file grow only as pages are written is better. But a table that is shorter than its header says now counts as damaged, so its length would have to be kept with the parity.
