# The page did not announce a new or corrected report

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `second_return_is_not_announced`
- Test: `a report is announced though there are no more than have been read` in `web/tests/return.test.ts`

**How it showed.** After `data` was lost and fetched again, an edit that moved raised no notice.

**Cause.** The page compared counts. The peer's begins again with a new disk, and a correction does not raise it. The
report's page also skipped a reload if one was under way.

**Fix.** Status has a digest of the reports and their outcomes, and the page compares that. `useLoaded` loads until it has
the latest.

**Cost.** `reports_digest` in status.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
