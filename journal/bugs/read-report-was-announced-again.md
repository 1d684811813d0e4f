# A report that had been read was announced as new

- Class: promise
- State: mended
- Found by: CI, where a notice was left after "Mark as read" once, under load
- Cases: none
- Test: `a report that was read is no news when only its digest changes, as it does on becoming final` in `web/tests/return.test.ts`

**How it showed.** With a wait of 20 seconds after the click, the notice came back in three runs of three.

**Cause.** The page took any change of the peer's digest of reports for news. It also changes when a provisional report becomes final.

**Fix.** After such a change the page fetches the reports, and speaks only if one is unread or has another outcome.

**Cost.** One request for each change of the digest.
