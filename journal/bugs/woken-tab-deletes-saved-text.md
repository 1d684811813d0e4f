# Backspaces at a tab that is just waking delete saved text in front of its typing

- Class: lost
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_deletes_saved_text`
- Test: "until the text is back, a woken tab deletes only what it has typed since" in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, a tab hung after "Fuel is low. Day 2.", and another saved the "Day 2.". Its user held Backspace for those six characters as it woke. The document became "Fuel is lDay 2.", and the list does not name what went.

**Cause.** `listShared` takes the typing out of the editor until the next text comes, and the editor goes on taking keys. They meet what stood before the typing. [The mark](woken-tab-wiped-out-the-news-of-a-takeover.md) of d38f0d39 brought it to this case, in which no saved text went before. By reading, a tab that learnt of a takeover from the draft had the same gap already.

**Fix.** From then until the next text, the editor takes no change that deletes saved text. What was typed since can be deleted.

**Cost.** Such a key does nothing, and the page says so. That lasts for as long as the peer is down.
By reading, keys are taken again once the text has come, even if the other tab has not yet saved the typing, and while changes are held for a composition.

**Independent test.** In Chromium, Backspaces, a cut and undo took no saved text, and deleting worked again once the text had come. But [typing over a selection was dropped](woken-tab-drops-typing-over-a-selection.md), which is mended.
