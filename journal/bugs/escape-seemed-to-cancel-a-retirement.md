# Escape seemed to cancel a retirement

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `a request that the council cannot decide promises nothing, and Escape does not pass for cancelling it` in `web/tests/fleet.test.ts`

**How it showed.** The dialog closed, and the request took effect later. Its preview promised to free markers though the council had no majority.

**Fix.** The page says that it cannot be cancelled, and a preview has an `obstacle`.
