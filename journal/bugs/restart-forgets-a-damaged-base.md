# A restart took a damaged document out of `status`

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Test: `a_restart_does_not_take_a_damaged_document_out_of_the_status` in `rigs/lab/tests/simulated/waits.rs`

**How it showed.** After a restart `status` said that all was safe, until the document was read or the scrub came to it.

**Cause.** That a base had failed its checksum was kept in memory only.

**Fix.** It is saved with the document's name, and a start reads that base again. A disk that has no room left is not written to for this, so that a read does not fail.

**Cost.** One more byte with each document's name.

**Independent reading.** Read, and tried on a real peer that could write nothing, both when the damage was first found and at a start after that. The document was listed as damaged, and another could be read. Nothing was found.
