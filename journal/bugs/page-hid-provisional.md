# The page showed a provisional report as final

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a provisional report is shown as such until it is settled` in `web/tests/return.test.ts`

**How it showed.** "Kept its place" was said of edits whose report could yet be corrected.

**Cause.** Nothing read `provisional`.

**Fix.** Such passages are marked, and counted above the report.

**Cost.** While any is provisional, the open report is read again every five seconds.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
