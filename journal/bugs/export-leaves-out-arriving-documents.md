# `export`, `ls` and `search` leave out documents that are arriving, and do not say so

- Class: wrong
- State: open
- Found by: an audit of folders. Seen on real peers twice, once in contact and once cut off.
- Cases: none
- Test: none

**How it shows.** A camp runs `folders add --all`, and then `export`. That prints "Exported 2 documents." of the fleet's three, and succeeds with no note. Cut off, it does so for as long as that lasts.
An export is the advised way to save a fleet that has lost its full peers, so it can pass for a whole copy.

**Cause.** `Lookup::listed` drops arriving documents, and a folder that is chosen but not yet joined has none. The commands' note goes by the choice in `config.toml`, which now says everything.
By reading, `restore --all` passes over them likewise, and gives no note on any partial peer.

**What would mend it.** Have the note also name each folder that `GET /v1/folders` calls `arriving`, and have `export` and `restore --all` fail while there is one.
