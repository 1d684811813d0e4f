# One damaged sector made a lone voter take its data for a copy

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `damaged_storage_id`
- Test: `neither_chores_nor_damage_make_a_copy` in `crates/node/src/disk/tests/copies.rs`

**How it showed.** With `birthmark` or `format` damaged, cleanup stopped until an operator restored the council.

**Cause.** A note that could not be read counted as none. Mending `format` changed a time that the note had.

**Fix.** The note is kept twice, with a checksum, and one stands in for the other. The time of a damaged `format` is taken anew.

**Cost.** None.

**Independent reading.** The test fails with one note. Found nothing.
