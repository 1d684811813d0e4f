# A table broke 1009.8 over two lines

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `a table keeps its numbers whole, in %s` in `web/tests/preview.test.ts`

**How it showed.** Cells inherited `overflow-wrap: anywhere`, and a long last column squeezed the others.

**Fix.** A table scrolls on the screen, and is measured and made smaller for paper.
