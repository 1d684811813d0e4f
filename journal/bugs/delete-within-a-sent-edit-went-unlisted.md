# A delete within an edit that may have been saved was neither made nor listed

- Class: lost
- State: mended
- Found by: an independent tester of the clients' fixes, after a failed run of `make fuzz-page`
- Cases: none
- Test: `a delete within an edit that may have been saved is listed with it` in `web/src/sync/tab.test.ts`, `a delete of an edit that the peer has forgotten is listed, though nothing else is left of the typing` in `web/src/sync/session.test.ts`

**How it showed.** In one of 2,000 runs of tabs that take each other for dead (seed 271469153), a deleted character stayed and was not listed. Timing decides such a run, and it did not come again
in 2,700 more, of which 180 had that seed. So it is not certain that this was its cause. Scripted: "Not safe." is sent, and "Not " is deleted before the answer. The page then cannot tell whether the edit was saved. It listed only "safe.", and nothing if all was deleted.

**Cause.** The list had the sum of the sent edit and the later typing, in which the two cancel out.

**Fix.** Where the sent edit may have been saved, the deletes within it are listed too.

**Cost.** Such a delete is listed even if the edit was not saved after all.

**Independent reading.** Read the three places that list such deletes, also for an inherited draft, and ran the tests. Nothing found. It was not tried in a browser.
