# An emptied `data` that was a link was never filled again

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `an_emptied_data_folder_behind_a_link_is_filled_again` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** The peer said "Not a directory" for good.

**Cause.** A new disk is made beside `data` and renamed over it, which fails for a link or a mount point.

**Fix.** It is then made inside, and its files are moved up. A link that leads nowhere still waits, since its volume may not be mounted yet.

**Cost.** There, a crash between two of those moves passes for damage to an empty disk.

**Independent reading.** On real peers, an empty link and an empty mount point were filled again, and the second also came through a full volume.
But an empty `lost+found` in it, as on any new ext4 volume, passed for damage. That is [mended too](lost-and-found-passed-for-damage.md).
