# Two peers wrote one `data` folder, and saved lines vanished

- Class: lost
- State: mended
- Found by: an audit of d614c6e3
- Test: `two_folders_that_share_their_data_do_not_run_together` in `crates/node/src/folder/unfinished.rs`

**How it showed.** `data` was a link to another disk, and a copy of the peer's folder was started beside the original. Both called their lines saved. After a restart five of ten were gone, with no report.
Two FUSE mounts of one folder did the same.

**Cause.** The only lock was on the peer's folder. Two folders can lead to one `data`, and NFS and FUSE keep a lock on a folder to one client.

**Fix.** A start locks the `data` folder too, and the open disk holds a lock on the file `data/lock`. Each covers a gap of the other: a restore can replace the file beneath a running peer, and other machines see only the file's lock.

**Cost.** One empty file. Real NFS was not tried.
