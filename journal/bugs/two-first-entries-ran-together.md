# Two first entries of a log ran together

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `web/tests/conflict-sides.test.ts`

**How it showed.** Two people pressed F2 in an empty log while apart. One's heading came to stand at the end of the other's last line, under a conflict.

**Cause.** An entry begins with a line end, except for the first.

**Fix.** The first entry ends with one. Two first texts are still a conflict, and **Keep** now leaves both entries whole.
