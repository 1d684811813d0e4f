# Drafts lost their protection once the browser closed IndexedDB

- Class: lost
- State: mended
- Found by: trying the page
- Cases: none
- Test: `typing is still kept through a crash after the browser has closed its database` in `web/tests/storage.test.ts`

**How it showed.** Each key threw “connection is closing”.

**Fix.** It is opened again, a failed write is tried again, and the page says so while that fails.
