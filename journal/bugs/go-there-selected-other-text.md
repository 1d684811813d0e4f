# "Go there" and search hits selected other text

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `go_there_selects_other_text`
- Test: `an operator removes a ship, which returns and is told where its edits went` in `web/tests/return.test.ts`, `a hit selects its words, though the text has changed since the search` in `web/tests/search.test.ts`

**How it showed.** A colleague added a line while the report was open. "Go there" selected text on another line, ready to be
typed over.

**Cause.** Links and excerpts used positions from when the report was read.

**Fix.** The report finds its passages by id in the text that it shows, and links by id. A hit selects its own words where
they stand nearest. If they are gone, nothing is selected.

**Cost.** `after` in the API's reports.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
