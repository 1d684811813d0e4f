# A disk that refused edits still made new documents

- Class: promise
- State: mended
- Found by: an independent test of the store
- Test: `a_disk_that_refuses_edits_makes_no_empty_documents` in `crates/daemon/tests/processes/disks.rs`

**How it showed.** With 2 MiB free, an import of 300 files made 300 empty documents (F18).

**Cause.** The list of requests that need room lacked `Create`.

**Fix.** The list is an exhaustive match, so a new request must be placed. A `PUT` of a document that exists still succeeds, since clients open documents that way.
