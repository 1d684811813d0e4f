# Keys that waited behind a long task hid a takeover, and were lost in silence

- Class: lost
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: none
- Test: `and though the keys come before the other's writes` in `web/src/sync/tab.test.ts`, `a correction that comes before the other's writes is listed, and not sent under the id that it used` in `web/src/sync/tab.test.ts`, `Backspaces that come before the other's writes are listed, however long the draft, down to %i` in `web/src/sync/tab.test.ts`, `and though the storage has filled up since %i words were typed` in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, a tab was held up by a long task, and another saved its "Day 2.". Six Backspaces that had waited left it in the text, unlisted.
Keys that made it "Day 2!" were neither saved nor listed, if a colleague had deleted those words and the socket dropped at the edit.

**Cause.** Chromium gave the tab those keys before the other's write to the draft. Its own write replaced that one, so it never learnt of the takeover, and used the same id.

**Fix.** A tab that goes on with a draft also leaves a mark under another key, with the typing that it found. The first tab then [lists what is pending](woken-tab-went-on-with-shared-typing.md), and whatever of the mark's it has taken back.

**Cost.** Where the browser has no locks, a mark stays for an hour, or until the page is next open after that. That of a draft of over 50,000 characters has only its last 1,000, which are listed as such if anything was taken back.

**Left.** A full storage takes no mark, so Backspaces in that moment are not listed. It was not tried to make the other tab wait for room: the draft of a tab that is really gone would then never be saved, and it may be what fills the storage.

**Independent test.** In Chromium, Backspaces and keys that all waited behind a long task are listed. But [Backspaces that go on as the tab wakes](woken-tab-deletes-saved-text.md) deleted saved text, and [saved typing could be listed as deleted](woken-tab-says-that-typing-was-deleted.md). Both are mended.

**Independent reading.** The mark of a long draft was only read, and not tried in a browser. No fault was seen.

**The rest, mended since.** Where the browser has no locks, a tab reserves 8,000 characters before it first stores a draft. The other tab frees them for its mark, and writes only the end of the typing if the whole does not fit.
With no room for the reserve the draft is not stored, and the page says so. This was tried only on a model of the storage, with a quota.
