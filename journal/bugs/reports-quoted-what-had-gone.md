# Reports quoted an emptied document, and an erased one in a dropped folder

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `emptied_report`, `dropped`
- Test: `no_report_quotes_an_emptied_document`, `an_erasure_reaches_the_reports_of_a_camp_that_has_dropped_the_folder`

**How it showed.** `driftline reports` on a ship still printed a password that it had typed while it was removed.

**Cause.** Reports were cleaned only for an operator's order, and only by comparing them with a document that was there.

**Fix.** If no text of such a document is here, its reports have "…" alone. If that changes any, the table is written anew.

**Cost.** A camp without the folder also forgets the quotes of text that still stands.
