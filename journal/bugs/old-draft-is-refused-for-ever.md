# The page sends an old draft again and again if a write-off has taken its first try

- Class: hang
- State: open
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `page.mjs old_draft_is_refused_for_ever`
- Test: that case

**How it showed.** In Chromium, on real peers at 67d3942e. The browser's storage was put back to before some typing was sent, as a crash can do, and a write-off had taken that typing since.
The next tab sent the draft 1,100 times in a minute, and neither saved nor listed it. The draft stays stored.

**Cause.** The tab takes the draft's next id for a first try. So it reads [the new refusal](write-off-went-unreported.md) as a plain `base-too-old`, after which it uses the same id again.
That is new with the refusal: at 14b8a757 the draft is settled. The false "saved" was worse.

**Fix.** None has been tried. The first edit of an inherited draft could count as a retry.
