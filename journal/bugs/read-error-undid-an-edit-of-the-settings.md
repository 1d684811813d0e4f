# A read error that passed undid an edit of the settings, or brought back an old token

- Class: promise
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_read_error_does_not_undo_an_edit` in `crates/node/src/folder/spares.rs`

**How it showed.** By reading, and then in the test. If `config.toml` or `api-token` could not be read at a start, its spare took its place,
which was of the start before.

**Cause.** A read error counted as damage.

**Fix.** The spare replaces such a file only if its inode has not changed since the spare was made. Otherwise
[the start waits](unreadable-key-ended-the-process.md).

**Cost.** If a file that was edited or copied since the last start stays unreadable, a person must empty it before the peer runs.

**Independent reading.** A real peer was started ten times on an edited `config.toml` or `api-token`, with up to three of its first reads of that file failing. It came up each time, and kept the edit.
