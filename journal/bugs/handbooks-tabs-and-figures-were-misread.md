# A link to a tab led to the top, and a figure's picture showed as code

- Class: wrong
- State: mended
- Found by: an independent reading of the ExpressLRS handbook in Chromium
- Cases: none
- Test: `is drawn as its author meant` in `web/src/editor/render.test.ts`

**How it showed.** 33 of the handbook's 870 links name a tab, as `updating.md#via-wifi` does `=== "via WiFi"`, and led to the top of the right page. Three pictures that were indented by four under `<figure>` showed as their source.

**Cause.** Only headings had anchors. The opening tag's line is hidden, so the next one began an indented block of code.

**Fix.** A tab's title has an anchor, which the test of tabs now expects too. Lines that are indented right under an opening tag are ordinary Markdown.
