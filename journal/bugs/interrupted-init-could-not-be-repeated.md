# An `init` or `join` that was cut short could neither be run again nor its peer started

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `interrupted_init`
- Test: `a_peer_that_was_left_unfinished_cannot_run_and_can_be_made_again` in `crates/node/src/folder/unfinished.rs`

**How it showed.** After `init` ran out of room, `init` said that the folder held a peer, and `run` asked for a backup.

**Cause.** The key was written first, and a folder with a key was refused.

**Fix.** A file `unfinished` is written first and removed last. While it is there no peer runs, and `init` or `join` begins again. Renaming
a finished folder into place would not work for one that exists, such as a mount point. The folder's parents are now synced too, and `data`
and whatever is set aside are made private whatever the umask.

**Cost.** None.

**Independent reading.** Read, and nothing found. `the_name_of_a_new_peers_folder_is_synced` and `new_data_and_what_is_set_aside_are_private` in
`crates/node/src/disk/tests/failing.rs` now test the two lesser fixes.
