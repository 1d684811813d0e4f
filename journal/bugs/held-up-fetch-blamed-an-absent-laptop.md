# A fetch that the budget or a pause holds up is said to wait for a laptop

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `a_fetch_that_a_pause_holds_up_says_so`

**How it shows.** "Waiting for a laptop that has it", with all in contact.

**Cause.** `waiting` stood for all three.

**Fix.** A file has `held_by`, which the page and `files` put into words. Another site's budget cannot be seen from here, so the last wording allows for it.
