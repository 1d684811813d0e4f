# A ship that returns with edits to thousands of documents stands still while it judges them

- Class: promise
- State: open
- Found by: `make cases`, at d8b544b4
- Cases: `return_to_many_documents_stops_the_peer`
- Test: none

**How it showed.** With 150,000 edits in 2,000 documents, a keystroke and a status took 22 and 25 s, on a busy machine. The case holds on d614c6e3.

**Cause.** One poll judges every document, and each walks all the receipts since its first edit.
