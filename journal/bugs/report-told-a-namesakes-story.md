# A report told of the revocation of an earlier laptop with the same name

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `report_tells_a_namesakes_story`
- Test: `a report does not tell of the revocation of an earlier laptop with the same name` in `web/tests/return.test.ts`

**How it showed.** The replacement of a stolen laptop was told that it had been revoked.

**Cause.** The page found its history by name.

**Fix.** It goes by key.

**Cost.** `keys` in the API's history.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
