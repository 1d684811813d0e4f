# An erasure was not carried out on a document that was not there yet, or no longer

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `added_at_sea`, `late_mate`, `moved_in`, `orphan`
- Test: `an_erasure_is_carried_out_on_a_folder_that_is_added_after_it_at_sea`, `an_erasure_reaches_the_history_of_a_document_that_a_refilled_camp_no_longer_fetches`

**How it showed.** At sea, a laptop got an order to erase before the document, or before it added the folder. Its history had the secret until the next checkpoint.
A camp that had lost `data`, and did not fetch a document again, kept that document's history for good.

**Cause.** Orders for documents that were not held were dropped, and nothing looked again when one came.

**Fix.** The eraser keeps them, and looks whenever the catalog grows or the folders change. History is told of those that lie outside the folders, emptyings too, and forgets what has not obeyed them.
