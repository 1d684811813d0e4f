# Importing a salvage brought back what colleagues had deleted

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_salvage_brings_in_new_documents_and_no_text_that_others_have_deleted` in `crates/daemon/tests/processes/files.rs`

**How it showed.** After a lost key, the manual's steps put a deleted last line back, and refilled an emptied document, with no warning.

**Cause.** A file with no base may add to a document that it begins with. A salvage has no bases.

**Fix.** The doctor marks its folder. From there `import` makes new documents, and refuses each file that differs from its document.

**Cost.** Unsent lines at the end of a log now need a look, and `import FILE --replace`.

**Independent reading.** On real peers: a salvage with a new document and an unsent line, imported twice, then with `--replace`, then again. Nothing was doubled or lost. By reading, an import that is killed between making a document and its first edit is refused the next time, and needs `--replace`.
