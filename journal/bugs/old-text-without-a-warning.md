# The editor showed old text without saying so

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `nearly_full_disk_freezes_the_text`, `hung_peer_looks_well`
- Test: `a text is not fresh while a full disk keeps its changes away` in `web/src/sync/tab.test.ts`, `a text is not fresh while its socket is silent` in `web/src/sync/tab.test.ts`, `a peer that hangs is noticed, and so is its recovery` in `web/tests/restarts.test.ts`

**How it showed.** After one key was refused by a nearly full disk, or while the peer hung, the editor got no changes and
gave no warning.

**Cause.** Only a socket that closed by itself made a text stale.

**Fix.** A text is fresh only while its session has had every change, and the socket answers a `ping` every four seconds. A
status that takes five seconds counts as silence.

**Cost.** One new request on the WebSocket.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
