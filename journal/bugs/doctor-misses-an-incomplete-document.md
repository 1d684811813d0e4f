# `doctor` and `export` passed off a damaged document as whole

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Test: `neither_the_doctor_nor_an_export_passes_off_what_is_left_of_a_document_as_whole` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** `status` listed a document as damaged. `doctor` said "All is sound", and `--salvage` wrote it with two entries missing and no word of that. So did `export` into a new folder.

**Cause.** `doctor` looked only for bad checksums, and a start had closed the holes. `export` asked about damage only before it overwrote a file.

**Fix.** `doctor` names each document that the catalog has as incomplete, and exits with 1. `export` warns of each damaged document that it writes.

**Cost.** `export` asks for the status once for each document that is not fresh.

**Independent reading.** Read, and its case run again on real peers. With a damaged base, `export` and `doctor` failed, and both passed once a good copy had come. Nothing was found.
