# `edit` deleted what was saved beside its copy

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `edit_deletes_what_was_saved_beside_its_copy`
- Test: `edit_keeps_what_was_saved_beside_its_copy`

**How it showed.** After vim's `:saveas %.txt`, `edit` said "unchanged", and the file was gone.

**Cause.** It removed its private folder unseen.

**Fix.** The folder stays if it has any other file but hidden ones, backups and autosaves. Each is named.
