# Importing a salvage published documents again that had been deleted or renamed

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_salvage_brings_back_no_document_that_was_deleted_or_renamed` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** After the recipe for a lost key, `passwords` was listed again though the trash had been emptied of it, and a renamed document stood under both names.

**Cause.** A salvage kept no identities, so `import` looked only for a live document of each name.

**Fix.** A salvage notes each file's identity among its bases. `import` refuses the file if that document is deleted, or is renamed and differs. In a salvage of an earlier build, a file stands for the first document that had its name.
