# A retry by name took effect again, in another document

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `a_retry_by_name_is_known_after_any_number_of_renames` and `a_name_that_a_collision_passes_on_misleads_neither_a_retry_nor_rm` in `crates/daemon/tests/processes/names.rs`

**How it showed.** On real peers with sound disks, an append that named its run stood in two documents. Between its tries, a ship's rename had taken the name in a collision. Two renames in a row did the same.

**Cause.** Receipts are kept by document, and the peer worked out from the lines of the names which documents a name had led to. A line has only the last former name, and a document that loses its name in a collision has no line.

**Fix.** The peer writes the name down when it saves the edit (`reports/aliases.rs`), once a day at most, unless the name is the document's identity. Looking for the id among all documents would lose edits, since ids need only differ within one.
