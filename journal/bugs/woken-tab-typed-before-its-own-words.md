# After a takeover, the cursor stood in front of the user's own last words

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_types_before_its_own_words`, `woken_tab_types_before_its_words_return`
- Test: `a woken tab types behind its own words, though another tab's edit of them is on its way`, `woken_tab_types_before_its_own_words` in `rigs/cases/page.mjs`, `keys that come before the text go behind the listed typing, if the text has %s` in `web/src/sync/tab.test.ts`

**How it showed.** Another tab saved a paused tab's "Day 2.". The user typed on, and got "XYZDay 2.".

**Cause.** The typing leaves the editor when it is listed, and comes back as if a colleague had inserted it. The cursor stays in front of such text.

**Fix.** It goes behind an insert that is the listed typing, or the start of it, and comes with the next text. So do keys that were typed at that place before the text came.

**Cost.** None. The cursor stays in front if a colleague has written right there too. By reading, so do early keys if their tab is closed before the text comes, or the other tab's edit is still on its way then. The list shows that typing, to be looked at.

**Independent test.** In Chromium the cursor ends behind the words, also if they replaced a selection. Keys that came before the text went in front, which has since been mended.

**Independent reading.** Both cases hold in Chromium, and reading found no way to lose a key. A second takeover before the text is back was not tried.

**Since then** the cursor and early keys also go behind the typing if a colleague's words stand beside it, and the cursor does if it comes later than the text.

**An edit that is still on its way.** A key could be saved behind it, on a text that lacked it, and so land in front. To hold keys back for that edit would leave them unsaved if it never came.
So the woken tab reads the request from the other's draft or mark, and sends it too, before it asks for the text. The peer saves an id once. It does not if its user has taken that typing back.
If the peer refuses the edit's base, the other tab places it anew, and only the cursor follows it.
