# A woken tab with no Web Locks puts typing in the wrong entry

- Class: wrong
- State: mended
- Found by: an independent trial of the page
- Cases: none
- Test: `a woken tab types on in its new entry, %s that is back`

**How it shows.** Someone types while the peer is stopped. The tab is blocked for 16 s while the peer starts. What is typed next goes into the entry before.

**Cause.** Another tab had saved the new entry, so it left this tab's editor until the peer sent it. Meanwhile the cursor stood under the entry before, and the page put keys there on purpose. Once it was back, the cursor stood behind its closing line break.

**Fix.** The tab remembers which part of its typing stood before the cursor. Early keys and the cursor go behind that part, and no key is moved into an entry while typing is away.
