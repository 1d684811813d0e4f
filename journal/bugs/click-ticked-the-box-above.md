# A click in the preview ticked another box

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `the box under the pointer stays there when a colleague %s` in `web/tests/preview.test.ts`

**How it showed.** A colleague added an item above the one under the pointer, and the list slid down.

**Fix.** See [a preview that keeps still](../a-steady-preview.md).
