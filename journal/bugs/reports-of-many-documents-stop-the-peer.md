# A ship that returns with edits to thousands of documents stands still while it judges them

- Class: promise
- State: mended
- Found by: `make cases`, at d8b544b4
- Test: `text.py return_to_many_documents_stops_the_peer`

**How it showed.** With 150,000 edits in 2,000 documents, a keystroke and a status took 22 and 25 s, on a busy machine. The case holds on d614c6e3.

**Cause.** One poll judges every document, and each walks all the receipts since its first edit.

**Fix.** Only a receipt that cleanup or a write-off has passed can matter there, so other bundles are not read. The case then held, in one run.
