# A new file took a stale base, and replaced another document

- Class: lost
- State: mended
- Found by: independent tests of the clients and of the operator's tools
- Cases: none
- Test: `a_new_file_never_goes_into_the_document_of_an_old_one` and `a_draft_that_takes_a_trashed_documents_name_has_one_file` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** `import --into tuesday` overwrote Monday's data. After a draft had taken a trashed document's name, restoring a fresh backup put the old draft there.

**Cause.** Bases were found by path alone, outlived their files, and won over `--into`.

**Fix.** `export` and `mirror` share one layout by identity (`files/layout.rs`), and `import` parts a file from a base that is not its own (`files/import/kinship.rs`). An import of a renamed document's file reads every base once.
