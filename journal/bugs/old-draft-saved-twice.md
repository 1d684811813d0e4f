# A draft that another tab had saved was saved again after a day

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a saved draft that a crash of the browser brings back is not saved again two days later` in `web/src/sync/tab.test.ts`, `a paused tab that wakes after two days does not save again what another has saved for it` in `web/src/sync/tab.test.ts`

**How it showed.** A crash brought back a draft that had been saved, or a tab that was taken for dead woke up. Over a day
later its text went in a second time.

**Cause.** Only the id of its next edit guarded against that, and the peer forgets ids after a day.

**Fix.** A draft has its time. Typing that another tab may have sent over 23 hours ago is treated like an edit that the peer
has forgotten: it goes in only if nothing stands between its neighbours, and is otherwise listed as perhaps saved.

**Cost.** A closed tab's draft that waited over a day is listed, and not saved, if a colleague has written at the very same
place.

**Independent reading.** Read, with no finding. No random takeover saved a character twice, but none of them lasts a day.
