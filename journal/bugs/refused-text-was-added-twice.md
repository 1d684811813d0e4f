# The report forgot that refused text had been added

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `the report remembers that refused text was added, though it has been corrected since` in `web/tests/return.test.ts`

**How it showed.** After Back it said that the text was not there, and added it again.

**Fix.** The browser keeps the added text's ids, and looks for them in the document.
