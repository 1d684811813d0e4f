# After a takeover, the cursor stood in front of the user's own last words

- Class: wrong
- State: partly mended
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_types_before_its_own_words`, `woken_tab_types_before_its_words_return`
- Test: `woken_tab_types_before_its_own_words` in `rigs/cases/page.mjs`

**How it showed.** Another tab saved a paused tab's "Day 2.". The user typed on, and got "XYZDay 2.".

**Cause.** The typing leaves the editor when it is listed, and comes back as if a colleague had inserted it. The cursor stays in front of such text.

**Fix.** It goes behind an insert that is the listed typing, or the start of it, and comes with the next text.

**Cost.** None. Keys that come before that text does still go in front, and so does the cursor if a colleague has written right there too.

**Independent test.** In Chromium the cursor ends behind the words, also if they replaced a selection. Keys that come before the text returns go in front: `woken_tab_types_before_its_words_return` is expected to fail.
