# The editor showed an emoji that the peer had as two U+FFFD

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `emoji_in_halves`
- Test: `an emoji that comes in halves is saved whole, and a lone half is shown as it is saved` in `web/tests/odd-text.test.ts`

**How it showed.** The emoji came as two input events.

**Cause.** The replica replaced each half, and the editor's text stayed as it was.

**Fix.** The editor replaces a half itself, and joins it with a second that follows.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
