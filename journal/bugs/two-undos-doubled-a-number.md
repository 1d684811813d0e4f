# Two undos put a number back twice

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `two people %s the same number, type over it and undo, and it is back once` in `web/tests/keys.test.ts`

**How it showed.** Two people typed over 120, and both undid that: 120120.

**Fix.** See [what the page says](../what-the-page-says.md). Where the page cannot tell a second undo from a copy, the double is shown as a conflict, also in contact: see `two people in contact delete %s and undo that at one moment` in the same file.
