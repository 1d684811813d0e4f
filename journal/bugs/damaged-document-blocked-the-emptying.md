# One damaged document in the trash stopped all emptying

- Class: promise
- State: mended
- Found by: a reader of the code
- Test: `a_damaged_document_in_the_trash_does_not_stop_the_rest_from_being_emptied` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** `trash empty --yes` failed for every document while one could not be read.

**Cause.** The lines were worked out together, and each needs its document's text.

**Fix.** The damaged one stays, and is listed as staying, since nobody can tell whether it was edited. The rest go.
