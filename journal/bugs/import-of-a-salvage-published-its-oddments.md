# An import of a salvage made documents of `lost+found/`

- Class: wrong
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `salvage_imports_its_oddments`
- Test: `an_import_of_a_salvage_leaves_its_oddments_out_but_no_document_that_is_named_like_them` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** After a lost key, the manual's `import` of the salvage gave the fleet a document `lost+found/log.fragments`, with a line that a colleague had deleted.

**Cause.** `import` took every file of the folder.

**Fix.** In a salvage it leaves that folder out, and says so. The folder or a file in it can still be named by itself. A real document `lost+found/x` is salvaged as `lost+found%~2/x`, which gives its name back.

**Cost.** A salvage with oddments fails in a folder that already has a plain file called `lost+found`.

**Independent reading.** A damaged peer with seven documents named like that folder (as a file, in other cases, with a counter, further down, and as an oddment) was salvaged twice into one folder.
The import gave each its name and text, and took no oddment. Nothing was found.
