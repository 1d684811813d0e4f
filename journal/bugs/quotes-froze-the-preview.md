# A document could freeze the tab of whoever previewed it

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `quotes_freeze_the_preview`
- Test: `a text that takes the parser long is previewed all the same, and its boxes tick their own lines` in `web/tests/odd-text.test.ts`, `the preview says so if it cannot be made, and comes when it can` in `web/tests/odd-text.test.ts`, `a preview that is kept from following the text says so` in `web/tests/odd-text.test.ts`, `a little text that makes a million cells is cut short` in `web/src/editor/render.test.ts`, `a very long line is broken, and loses nothing` in `web/src/editor/render.test.ts`

**How it showed.** 320 kB of quoted headings gave no preview in a minute, and the tab did not answer. Nor did it with one
long line of Thai, of combining marks or of mixed directions.

**Cause.** The parser is quadratic in the first, and ran on the page's thread. The browser's layout is too slow for the
others. Nothing bounded what the parser made, either.

**Fix.** It runs in a worker. After five seconds that is stopped, and the text is parsed in pieces. At most 100,000 elements
are drawn. The preview says so in both cases, if it cannot be made at all, and if it lags. Paragraphs are split every 4,000
characters.

**Cost.** The preview follows a click on a box a moment later. Laying out a megabyte of the worst text still holds up the tab
for some seconds.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
