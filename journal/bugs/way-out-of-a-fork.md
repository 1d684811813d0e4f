# The way out of a fork dropped an edit in silence

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `way_out_of_a_fork_drops_an_edit`
- Test: `an_import_names_every_file_whose_edits_stayed_on_a_retired_laptop` in `crates/daemon/tests/processes/files.rs`

**How it showed.** The side that was wiped had changed `OPEN` to `SHUT`, which another line read too. `import` said "no changes".

**Cause.** It compared sets of lines, and so missed repeated lines and deletions.

**Fix.** It names every file whose base differs from the document, if the peer lacks some of its edition or the exporter is out of contact.

**Cost.** An export from a peer that is merely away gets a warning for each document that was changed since.

**Independent reading.** On real peers, the side that was given up had deleted text, appended, reversed the lines, emptied a document, or made a new one. `import` named the file each time.
