# The page was blank in a browser that stores nothing

- Class: crash
- State: mended
- Found by: the audits of 0d7b917
- Cases: `denied_storage_blanks_the_page`
- Test: `where a browser stores nothing, the page works, and says that its tab must stay open` in `web/tests/storage.test.ts`

**How it showed.** With site data blocked, nothing was drawn.

**Cause.** Reading `localStorage` throws there.

**Fix.** Such a storage counts as always full, which the page already explains.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
