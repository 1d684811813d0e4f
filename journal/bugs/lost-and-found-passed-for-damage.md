# A new volume's `lost+found` passed for damage

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `emptied_volume_with_lost_and_found`
- Test: `a_volume_with_only_its_lost_and_found_is_empty` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** With a new ext4 volume as `data`, a peer fetched everything, but reported a loss and set two folders aside. `init` and `join` said that such a folder already held a peer.

**Cause.** Any entry made `data` count as not empty.

**Fix.** A `lost+found` in which nothing can be seen does not count.

**Cost.** Usually only root can read it. If `fsck` has moved every file there, the peer starts as on an emptied disk.

**Independent reading.** On real peers, a lone voter with an empty `lost+found` was filled again with no loss, and a member with a file in it reported one. Both started again. One that cannot be read was not tried.
