# "Add at the end" could say "Added" and add nothing

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `refused text that was added at the end and deleted can be added again` in `web/tests/return.test.ts`

**How it showed.** Text that was added, deleted and added again within a day did not come back.

**Cause.** The edit's id was made from the report's, so the peer took it for a retry.

**Fix.** Each showing of the button has an id of its own.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
