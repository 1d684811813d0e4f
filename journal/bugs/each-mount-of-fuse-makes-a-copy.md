# On a FUSE file system, each new mount makes the folder count as a copy

- Class: hang
- State: open
- Found by: an independent test of the operator's tools
- Cases: `a_new_mount_of_fuse_makes_a_copy`
- Test: the case `a_new_mount_of_fuse_makes_a_copy`, which is expected to fail

**How it shows.** On ntfs-3g, exfat-fuse, fuse2fs and bindfs, a peer says after each remount that its data is a copy, also after a clean stop. A lone voter then needs `restore-council`. Nothing is lost. The kernel's ext2, ext4, xfs, btrfs and overlay hold.

**Cause,** by reading. `file_identity` finds no time of birth, and takes the file's handle, which under FUSE is a number of that mount.

**Not tried.** The inode's number would do on some of these. But a backup that is put back can get the same one, and would then pass for the original.
