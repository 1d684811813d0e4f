# `import` overwrote a document that had been filed away

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `import_into_overwrites_a_document_that_was_filed_away`
- Test: `the_next_days_file_overwrites_no_document_that_was_filed_away`

**How it showed.** A card's `cast.csv` was imported, and its document moved to the archive. The next day's `cast.csv` replaced it there.

**Cause.** `--into` was compared with the document's first name. Without it, one shared word made the file that document's.

**Fix.** A changed file that was never exported or mirrored follows a rename only without `--into`, and only if it has most of its old lines. Otherwise it makes a new document, with a warning.
