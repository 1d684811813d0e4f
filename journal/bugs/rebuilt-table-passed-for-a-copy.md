# A lone voter that had rebuilt its own table took it for a copy, and waited for an operator

- Class: promise
- State: partly mended
- Cases: `give_up_of_a_large_document`
- Test: `a_table_that_is_rebuilt_is_no_copy_unless_it_was_one_before` in `crates/node/src/folder/storage_id.rs`

**How it showed.** The story `lone_voter_damage` broke F1: after damage to one document, nothing was decided until `restore-council`.

**Cause.** What is sound of a damaged table goes into a new file, and a copy is known by that file's time of birth.

**Fix.** If the table was the peer's own before it was opened, the note follows it to the new file.

**Cost.** None.

**Tried.** A lone voter still waits for an operator if it has lost a commit, a blob or the council's records, or stops between the rebuilding and the note.
That is meant: it may have forgotten what it decided, and to go on could fork the fleet.

**Independent reading.** Put single old pages into a table without parity. [One could pass for current](old-page-is-believed.md), which is mended.
