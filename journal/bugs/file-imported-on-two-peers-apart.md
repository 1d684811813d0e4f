# A file with no base that is imported on two peers apart stands twice

- Class: wrong
- State: mended
- Found by: the mending of [its commoner form](import-with-no-base-on-a-cut-off-ship.md)
- Test: `a_new_file_that_is_imported_on_two_peers_apart_stands_twice_as_a_conflict` in `crates/daemon/tests/processes/import_conflicts.rs`

**How it showed.** Two peers that are apart each import the same new file. When they meet, the document has its text twice. A peer warns only if no other site is in contact.

**Cause.** A file with no base names no edits, so a peer cannot know that its text is already on a member that it cannot reach. The two imports merge as typing does.

**Why it stayed open.** To refuse is the only fix that `import` has. It would have to refuse every new file while any member is away, which in this fleet is always.
To make the two edits one would take ids that come from the text, which the protocol does not have. That was not tried.

**Now.** [Import by lines](../import-by-lines.md) seals a first text. The text still stands twice, but as a conflict that every reader sees, and can settle for either copy.
