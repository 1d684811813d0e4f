# Firefox 115 said “Saved on this laptop”, and saved nothing

- Class: lost
- State: mended
- Found by: trying the page
- Cases: none
- Test: `after a key has thrown, nothing is called saved and no more is taken` in `web/tests/failures.test.ts`

**How it showed.** Each key threw after it had been drawn.

**Fix.** See [what the page says](../what-the-page-says.md).
