# Space typed into a document after a key had scrolled a search hit

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `Space types nothing after %s has scrolled a search hit` in `web/tests/keys.test.ts`

**How it showed.** After Page Down, an arrow or End, Space saved a space, though the hint said that a click or Enter begins editing.

**Cause.** Any new selection ended the protection.

**Fix.** Moving the cursor by key does not.

**Cost.** Someone who moves there by arrows must press Enter before typing.
