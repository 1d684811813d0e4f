# The page said that an edit on one disk would survive anything

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `held_by_everyone_on_one_disk`
- Test: `an edit that only one laptop has is not said to be held by everyone` in `web/tests/restarts.test.ts`

**How it showed.** A laptop that was the only member said "Held by everyone".

**Cause.** The API's `everyone` is true of a fleet of one, and the page passed it on.

**Fix.** The only member says "Saved on this laptop". The manual now says what "Held by everyone" survives: the loss of all
members but one.

**Cost.** None.
