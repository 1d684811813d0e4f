# After a write-off, an old draft brings back typing that a colleague has deleted

- Class: wrong
- State: mended
- Found by: an independent tester of [the fix for an old draft](old-draft-is-refused-for-ever.md)
- Cases: `page.mjs old_draft_brings_back_deleted_typing`
- Test: that case, and `a draft whose next id a write-off may have taken is listed, and not saved under a later one` in `web/src/sync/session.test.ts`

**How it showed.** In Chromium, on real peers at b7a659fc. Some typing was saved, and a colleague deleted it. A write-off took an earlier paste, and kept both.
The browser's storage was put back to before the typing was sent, as a crash can do. The next tab saved it again, and said nothing of that.
It is new with that fix, before which the tab sent this draft for ever. At 14b8a757 the typing is listed, and the text stays as it is.

**Cause.** The peer [cannot tell a kept edit whose text has gone from a lost one](retry-of-a-kept-delete-is-refused.md). The tab then places the typing if nothing stands between its neighbours, which is also so after a delete.
By reading, the retry of an unanswered edit takes the same path.

**Fix.** None has been tried, for lack of time. The tab could list such typing, and never place it.

**Mended since.** [A known id never runs again](../a-known-id-never-runs-again.md). A tab asks about a draft's next id before it sends anything, and lists all typing that is in doubt.
