# Replacing `^` or `$` wrote between CR and LF

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `pattern_splits_line_ends`
- Test: `replacing the pattern %s splits no line end` in `web/tests/odd-text.test.ts`

**How it showed.** Replace all of `^` by "- " gave `- Fuel\r- \n- Mail`.

**Cause.** Line ends were mended only after changes that delete.

**Fix.** A replacement inside a pair is dropped, since the pattern also matches beside it. Any other insert there goes before
the pair.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
