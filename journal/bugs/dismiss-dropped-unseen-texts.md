# "Dismiss" destroyed rescued texts that the page had never shown

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `dismiss_drops_unseen_losses`
- Test: `Dismiss takes only the losses that are drawn, and asks before it drops a text` in `web/tests/losses.test.ts`

**How it showed.** Of ten rescued texts none was drawn, and one click dropped all.

**Cause.** The button sent the last number of the whole list, of which eight cards are drawn. "Mark as read" did the like.

**Fix.** Both take only what is drawn. Dismiss asks again if there is text, and a double click counts once.

**Cost.** None.

**Independent reading.** Read, with no finding. Only losses that have no text share a card.
