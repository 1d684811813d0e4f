# The page said “Held by everyone” on a laptop with the last copy of a log

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `a retired laptop with the last copy of a shipmate's log gets the warning that…` in `web/tests/fleet.test.ts`

**How it showed.** `status` warned, and the page, which made its own warnings, did not.

**Fix.** Both print `Status.warnings`.
