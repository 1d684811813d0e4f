# Without times of birth, `chown -R` made a lone voter take its data for a copy

- Class: promise
- State: mended
- Found by: an audit of d614c6e3
- Cases: `chown_without_birth_times`
- Test: `a_handle_outlasts_a_rename_and_differs_for_a_file_that_is_made_in_its_place` in `crates/node/src/disk/identity.rs`

**How it showed.** On ext4 with inodes of 128 bytes, a voter that had stopped cleanly decided nothing after `chown -R`, which the manual calls harmless.

**Cause.** A clean stop noted when each file was born, and `statx` need not say that. The next start then went by the inodes' change times.

**Fix.** [The tally](../one-wait-for-a-save.md) needs no change time after a clean stop. Where there is no time of birth, it knows a file by its handle. The inode's number alone would not do: ext4 gives it to the next file that is made, such as a restored copy.

**Cost.** One `unsafe` call. On a file system with neither births nor handles the number has to do, and a copy that gets the same two inodes passes for its original.
