# The last columns of a wide table were not on the paper

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `wide_table_is_cut_off_on_paper`
- Test: `a table of a month's days fits on paper` in `web/tests/odd-text.test.ts`

**How it showed.** Of 31 days the last was missing, with no sign.

**Cause.** The padding of the cells alone was wider than the sheet.

**Fix.** A table of over twelve columns is printed at the sheet's width, in smaller type.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
