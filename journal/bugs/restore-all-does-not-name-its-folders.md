# On a peer with some folders, a restore of all documents does not say that it leaves the rest

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: `commands_say_when_a_peer_lacks_folders_for_what_they_do` in `crates/daemon/tests/processes/folders.rs`

**How it showed.** A script wipes or deletes documents in `ice` and `manuals`. On a peer that holds only `ice`, `restore --all --before T --yes` ends with
"Restored 8 documents. Unchanged since then: 3." Nothing says that `manuals` is still wiped. On a peer that holds no folder it says "Restored 0 documents", and exits with 0.
The page's **Go back in time** says "every document" too, though the list's own note stands below it.

**Cause.** `cli/mod.rs` in `crates/daemon` prints `folders::coverage` for `ls`, `search`, `export` and `mirror`, but not for `restore --all`.

**Fix.** `restore` says which folders the peer holds, as `ls` does.
