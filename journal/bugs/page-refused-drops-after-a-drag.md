# The page refused text that was dropped from elsewhere after a drag

- Class: promise
- State: mended
- Found by: an independent tester of the page's last fixes
- Cases: none
- Test: `text from elsewhere is dropped though the end of such a drag was never announced` in `web/tests/dragging.test.ts`

**How it showed.** A colleague replaced a passage while a part of it was being dragged. From then on, text that was dropped from another program did not appear.

**Cause.** Chromium announces no end of a drag whose line has been drawn anew, so the next drop passed for the old drag. [The refusal of such a drop](drag-destroys-a-colleagues-edit.md) was new at 53748097.
Before that, it happened only if the dragged text had been deleted.

**Fix.** A drag carries an id, and a drop without that id ends the old drag first.

**Cost.** None. It was tried only in Chromium.

**Independent reading.** In Chromium, 24 drags with the mouse were moved, copied or cancelled while a colleague changed, deleted or replaced the text. After each, a drop from elsewhere was taken, also with another drag's id,
and a further drag lost and doubled nothing. The 17 of them that were run before the fix passed too, so they show only that it does no harm.
