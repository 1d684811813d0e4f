# Any link could sign the browser out

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `link_signs_the_browser_out`
- Test: `a link with a bad token signs nobody out` in `web/tests/access.test.ts`

**How it showed.** A link to `#token=x` signed every tab out.

**Cause.** The page stored a token without trying it.

**Fix.** It keeps only one that the peer has taken.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
