# Typing that a paused tab took back stayed in silence, if another tab had saved it

- Class: lost
- State: mended
- Found by: not recorded
- Cases: none
- Test: `typing that a paused tab takes back is deleted or listed, though another has saved it` in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, where there are no locks, a tab was taken for gone, and another saved its "Day 2.". Before it had heard
from the peer again, its user deleted all of that. "Day 2." came back with the text, and nothing was listed.

**Cause.** Typing that was never sent and is deleted leaves nothing pending. The tab does not know the ids under which the other has saved it.
In the same way, a delete that was undone counted as no change, while the other tab was sending it.

**Fix.** A tab that finds its draft taken over remembers that draft. The first key that deletes any pending typing lists it, with the reason, as every
other change is listed that the page cannot make. An undone delete is sent, so that the peer's answer shows the clash. `make fuzz-page` had excused
deletes among tabs that take each other for dead. It now demands that each is made or listed: every batch of 50 runs failed before, and none of 500 runs after.

**Cost.** The user deletes the text again by hand, and the list may name typing that the other tab never got to save. To delete it by id the tab
would have to guess how the other had cut the draft into edits.

**Independent reading.** Read, with no finding. By reading only: a tab learns of the takeover from the browser's storage, so a key that comes before the other tab's write has got to it is still not listed.

**Since then** a tab that knows of a takeover [lists its typing, and sends none of it](woken-tab-went-on-with-shared-typing.md).

**Independent test.** What was found by reading is real in Chromium, as at 88f13e35. Backspaces that wait behind a long task take back typing that another tab has saved. It stays, and is not listed.
That has [since been mended](woken-tab-wiped-out-the-news-of-a-takeover.md).
