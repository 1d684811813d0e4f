# The tour described a conflict that was not there

- Class: promise
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `it tells of no conflict if the visitor has changed the pressure, and follows a restarted demo` in `web/tests/tour.test.ts`

**How it showed.** "Nobody wrote 58" stood above 40 psi, if the visitor had changed the number or came in a second browser. It still offered to settle what the visitor had settled. The address of a restarted demo did nothing in the old tab.

**Cause.** The tour did not look whether its edits had applied, and read its token only at the start.

**Fix.** It checks both texts first, passes over used plans, watches the conflict, and signs in whenever the address changes.

**Cost.** None.
