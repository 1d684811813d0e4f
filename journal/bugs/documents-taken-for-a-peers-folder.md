# `import` took documents for a peer's own files

- Class: promise
- State: mended
- Found by: an independent tester of [the fix that caused it](import-published-a-peers-key.md), on real peers
- Cases: `documents_are_taken_for_a_peers_folder`
- Test: `documents_with_the_names_of_a_peers_files_are_imported` in `crates/daemon/tests/processes/files.rs`

**How it showed.** The fleet had documents `radio/key` and `radio/config.toml`. An import of an export left out all of `radio`, with a note, and succeeded. At the top, those names had it refused whole.

**Cause.** A peer's folder was known by two names alone, and both are common.

**Fix.** Beside only `config.toml`, the `key` must have the size of a peer's.

**Cost.** None. A `key` of just that size, or one beside `api-token` or `key.spare`, still counts as a peer's.
