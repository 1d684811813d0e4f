# Two undos put a number back twice

- Class: wrong
- State: partly mended
- Found by: trying the page
- Cases: none
- Test: `two people %s the same number, type over it and undo, and it is back once` in `web/tests/keys.test.ts`

**How it showed.** Two people typed over 120, and both undid that: 120120.

**Fix.** See [what the page says](../what-the-page-says.md). It can still happen if both undo before either has seen the other's edit.
