# Backspaces at a tab that is just waking delete saved text in front of its typing

- Class: lost
- State: open
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_deletes_saved_text`
- Test: `woken_tab_deletes_saved_text` in `rigs/cases/page.mjs`

**How it showed.** Over plain HTTP, a tab hung after "Fuel is low. Day 2.", and another saved the "Day 2.". Its user held Backspace for those six characters as it woke. The document became "Fuel is lDay 2.", and the list does not name what went.

**Cause.** `listShared` takes the typing out of the editor until the next text comes, and the editor goes on taking keys. They meet what stood before the typing.

**Fix.** None yet. [The mark](woken-tab-wiped-out-the-news-of-a-takeover.md) of d38f0d39 brought it to this case, in which no saved text went before. By reading, a tab that learnt of a takeover from the draft had the same gap already.
