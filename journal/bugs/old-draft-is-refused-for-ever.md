# The page sends an old draft again and again if a write-off has taken its first try

- Class: hang
- State: mended
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `page.mjs old_draft_is_refused_for_ever`
- Test: `a draft whose next %i ids a write-off has taken is saved under a later one`

**How it showed.** In Chromium, on real peers at 67d3942e. The browser's storage was put back to before some typing was sent, as a crash can do, and a write-off had taken that typing since.
The next tab sent the draft 1,100 times in a minute, and neither saved nor listed it. The draft stays stored.

**Cause.** The tab takes the draft's next id for a first try. So it reads [the new refusal](write-off-went-unreported.md) as a plain `base-too-old`, after which it uses the same id again.
That is new with the refusal: at 14b8a757 the draft is settled. The false "saved" was worse.

**Fix.** While a tab counts on from a draft's ids, it takes `maybe_saved_before` as it does for a retry: the typing is listed, or goes in under the next id.
That holds for each of those ids, since the closed tab may have used several.

**Cost.** Such a tab may list typing that a peer with lost receipts has refused at its first try, where it sent it again.

**Independent reading.** Its case fails before the fix and holds with it. Typing that the write-off took is saved once, also if the closed tab had used several more ids. Typing that still stands is listed, and not doubled.
But [typing that was kept, and deleted since, comes back](old-draft-brings-back-deleted-typing.md).
