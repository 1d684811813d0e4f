# A line of a log vanished from the preview

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `nor is %j, which nothing links to, left out` in `web/src/editor/render.test.ts`

**How it showed.** `[14:00]: #3 (pump failed)` defines a link in Markdown.

**Fix.** A definition is hidden only if a link uses it.
