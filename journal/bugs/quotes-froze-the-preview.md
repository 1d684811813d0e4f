# A document could freeze the tab of whoever previewed it

- Class: hang
- State: mended
- Cases: `quotes_freeze_the_preview`
- Test: `a text that takes the parser minutes is previewed all the same, and its boxes tick their own lines` in `web/tests/odd-text.test.ts`, `the preview says so if it cannot be made, and comes when it can` in `web/tests/odd-text.test.ts`, `a little text that makes a million cells is cut short` in `web/src/editor/render.test.ts`

**How it showed.** 320 kB of quoted headings gave no preview in a minute, and the tab did not answer.

**Cause.** The parser is quadratic in these, and ran on the page's thread. Nothing bounded what it made, either.

**Fix.** It runs in a worker. After five seconds that is stopped, and the text is parsed in pieces. At most 300,000 elements
are drawn. The preview says so in both cases, and if it cannot be made at all.

**Cost.** The preview follows a click on a box a moment later.
