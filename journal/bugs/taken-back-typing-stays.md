# Typing that a paused tab takes back stays, if another tab has saved it

- Class: lost
- State: open
- Cases: none
- Test: `known issue: typing that a paused tab takes back is deleted or listed, though another has saved it` in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, where there are no locks, a tab was taken for gone, and another saved its "Day 2.". Before it had heard
from the peer again, its user deleted all of that. "Day 2." came back with the text, and nothing was listed. The delete is lost, and no text.

**Cause.** Typing that was never sent and is deleted leaves nothing pending. The tab does not know the ids under which the other has saved it.

**Fix.** None yet.

**Cost.** None.

**Tried.** Nothing in code. The tab would have to keep the draft that was taken over, store it, ask the peer what was saved under each of
its ids, and delete by those. That is a new mechanism in the replica, and there was no time to fuzz one.
