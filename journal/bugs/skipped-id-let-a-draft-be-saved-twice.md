# A draft was saved twice, because an id was skipped after `base-too-old`

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: `paused_tab_saves_typing_twice`
- Test: `an edit whose base was too old leaves no id unused, under which an older draft would be saved again` in `web/src/sync/tab.test.ts`

**How it showed.** A tab went on with a paused tab's "Day 2.", and the peer was killed as that edit was on its way. Once the paused tab woke, the log read "Day 2.Day 2.", and nothing was listed.

**Cause.** The retry was turned down, and the typing saved under the next id. The first had no receipt, so the peer did not notice it when it came with the older draft.

**Fix.** An id that the peer has turned down for good is used again. And [a tab that knows of a takeover sends nothing](woken-tab-went-on-with-shared-typing.md).

**Cost.** None.

**Independent test.** Read for an id that is used again while an older draft or a late copy of the edit has it, with no finding. The case holds, and so do 200 fresh runs of the random takeovers.
