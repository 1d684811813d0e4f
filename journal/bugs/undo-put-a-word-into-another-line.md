# On the page, an undo put a deleted word at the head of another line

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `undo puts a word into no other line if its own was %s`, `a deleted word does not come back once its sentence has been %s`

**How it showed.** Ada deleted "Never " from a line, and bo then moved or deleted that line. Her Ctrl Z made the next one read "Never Drain the filter.", with no conflict and no notice.

**Cause.** A place counted as rewritten only if a colleague had changed the word that was deleted from. A word with its space has no such rest.

**Fix.** So it does if a colleague deletes the rest of its line (`web/src/editor/gaps.ts`). The undo is then left out, and the page says so.

The same happened within a line, when a colleague moved one sentence of a paragraph, and to a delete that ran over a line's end. `takesSentence` covers those, if one change takes the rest of the sentence. The tester's random trials in Chromium went wrong 16 times in 441 before, and never in 285 with that rule.

**Cost.** It stays left out if the colleague puts the line back. Whole lines come back as before.
