# An export says that it covers a folder which has not arrived

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: `commands_say_when_a_peer_lacks_folders_for_what_they_do` in `crates/daemon/tests/processes/folders.rs`

**How it showed.** On a peer that joined with `--folders ice`:

    $ driftline pause
    $ driftline folders add crew
    $ driftline export backup
    This peer holds only crew, ice. `driftline folders` lists the rest.
    Exported 4 documents.

It exits with 0, and the backup has none of the three documents of `crew`. `ls`, `search` and `status` print the same note, and `search` finds nothing there.
Only `folders` says "arriving". On a thin link that state lasts for as long as the folder takes to come, with no pause.

**Cause.** `cli/mod.rs` in `crates/daemon` makes the note from `settings.folders`, which is the choice, and not what the peer has.

**Fix.** `status` has `folders_arriving`. `ls`, `search` and `mirror` then say that some documents are left out, and `export` writes what it has and fails.
