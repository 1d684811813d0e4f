# The preview left out lines such as `[14:00]: Calm`

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a line of a log is not taken for the definition of a link` in `web/src/editor/render.test.ts`

**How it showed.** They were missing from the preview, and so from paper.

**Cause.** Any one word passed for a document's name, which made the line the definition of a link.

**Fix.** A definition must lead to the web, to a heading or to a name that ends in `.md`.

**Cost.** None.

**Independent reading.** Tried a dozen such lines. As in all Markdown, `[14:00]: #3` and `[14:00]: ice.md` still define links and are not drawn, nor is
a cell beyond a table's header.

**Since then** a definition is drawn unless a link uses it, and cells beyond the header are shown in the last cell of their row: see `a cell that has no heading is shown, after %j`.
