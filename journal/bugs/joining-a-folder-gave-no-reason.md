# A folder that could not be joined waited with no reason

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 717557829 and 4165856952
- Test: `a_camp_says_whom_to_ask_about_a_document_that_does_not_arrive`

**How it showed.** A camp kept markers in a document whose base was damaged on its parent, and said nothing. Another could get no list for a shipmate's folders, so the shipmate's advice to ask it led nowhere.

**Cause.** Joining a folder was no kind of work that `waits` knew.

**Fix.** While a folder is sought or arriving, delivery waits for the council's trouble, for a catch-up, or else for the parent and the voters. So does cleanup, if markers stay.
