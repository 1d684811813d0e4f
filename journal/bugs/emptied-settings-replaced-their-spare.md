# Settings that were left empty stopped the peer, and overwrote their spare

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `emptied_settings`
- Test: `a_file_that_is_left_empty_is_put_back_and_a_mistake_does_not_replace_its_spare` in `crates/node/src/folder/spares.rs`

**How it showed.** A `config.toml` or `api-token` of no bytes, as a power cut after an editor's write leaves it, stopped every start.

**Cause.** It passed for a person's edit, and the spare was renewed from it.

**Fix.** An empty file is damaged. No spare is made of a file that does not parse. The doctor names a token that would stop a start.

**Cost.** None.

**Independent reading.** It holds for an empty file. One that could not be read [lost its edits](read-error-undid-an-edit-of-the-settings.md), which is mended.
