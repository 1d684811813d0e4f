# `import` published a peer's key and token

- Class: security
- State: mended
- Found by: an independent tester of the clients, on real peers
- Cases: `import_publishes_the_peers_key`
- Test: `an_import_leaves_out_a_peers_own_folder` in `crates/daemon/tests/processes/files.rs`

**How it showed.** After `import` of a folder that held the peer's own, every member could read that peer's key, token and settings.

**Cause.** Only hidden folders were left out. The default folder lies in one, but a `--dir` need not.

**Fix.** A folder that has a file `key` beside `key.spare` or `api-token`, or one of a key's size beside `config.toml`, is left out, with a note. That covers other peers and backups too.
To import such a folder itself, or a file right in it, is refused. An export inside it still works.

**Cost.** A folder of documents that have those very names is refused too. A lone copy of a key is not recognised.

**Independent reading.** The case holds on real peers. The fix [took some documents for a peer's files](documents-taken-for-a-peers-folder.md), which is mended.
