# A crash of the browser lost up to a minute of waiting typing

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `browser_crash_loses_a_minute`
- Test: `typing is kept though a crash has taken localStorage back to before it` in `web/tests/storage.test.ts`

**How it showed.** After 90 s of typing while the peer was down, and 15 s of rest, the browser was killed. The last 46 s were
gone.

**Cause.** Chromium writes a busy `localStorage` to disk about once a minute.

**Fix.** `DurableStore` also writes each change to IndexedDB, with strict durability and a stamp. A tab begins by writing
again whatever has a later stamp than `localStorage` last took. `localStorage` stays, since only it takes a write from a
closing tab.

**Cost.** Up to two syncs of the browser's disk for each key, off the page's thread and never more than one at a time. The
page opens IndexedDB before it draws.

**Independent reading.** Recovery failed [in a nearly full storage](recovery-in-a-full-storage.md). Several tabs that start at once were only
reasoned about: each writes the same values.
