# Space deleted a search hit for everyone

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `no key replaces a search hit: Space scrolls, until %s begins editing` in `web/tests/keys.test.ts`

**How it showed.** A link selected its words in an editor that had the focus.

**Fix.** The editor is not editable until its user places the cursor. The link names ids, and no position.
