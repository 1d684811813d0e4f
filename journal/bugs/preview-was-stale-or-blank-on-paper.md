# A large preview was out of date for 29 s, or printed blank

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `paper gets the whole text while the preview is still being made, and the screen says that it is` in `web/tests/preview.test.ts`

**How it showed.** Every change drew everything again, and printing did not wait.

**Fix.** See [a preview that keeps still](../a-steady-preview.md).
