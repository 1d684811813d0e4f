# Small faults of the editor and the Fleet page

- Class: promise
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `Ctrl E works with Caps Lock on` in `web/tests/keys.test.ts`, for the first only

**How they showed.** Ctrl E did nothing with Caps Lock on. The outlines of conflicts on neighbouring list items overlapped. A restarted demo's address did nothing in the old tab.
On a phone, a folder's size and the laptop's name were squeezed. A retired laptop said that cleanup was waiting for the council, and a new ticket did not name its rights.

**Fix.** Each was mended in the page, along with [the reasons that it left out](page-left-out-reasons.md). No independent tester is on record as having tried them since.
