# A new file took a stale base, and replaced another document

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_new_file_never_goes_into_the_document_of_an_old_one` in `crates/daemon/tests/processes/habits.rs`

**Cause.** Bases were found by path alone, outlived their files, and won over `--into`.

**Fix.** `export` and `mirror` share one layout by identity (`files/layout.rs`), and `import` parts a file from a base that is not its own (`files/import/kinship.rs`). The steps that first showed it no longer do.
