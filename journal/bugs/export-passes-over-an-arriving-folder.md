# An export says that it covers a folder which has not arrived

- Class: wrong
- State: open
- Found by: following the guides by hand, with real peers
- Test: none

**How it shows.** On a peer that joined with `--folders ice`:

    $ driftline pause
    $ driftline folders add crew
    $ driftline export backup
    This peer holds only crew, ice. `driftline folders` lists the rest.
    Exported 4 documents.

It exits with 0, and the backup has none of the three documents of `crew`. `ls`, `search` and `status` print the same note, and `search` finds nothing there.
Only `folders` says "arriving". On a thin link that state lasts for as long as the folder takes to come, with no pause.

**Cause.** `cli/mod.rs` in `crates/daemon` makes the note from `settings.folders`, which is the choice, and not what the peer has.

**A fix** would ask the peer, name the folders that are arriving, and have `export` fail as it does for any document that it could not write.
