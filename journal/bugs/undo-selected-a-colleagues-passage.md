# An undo selected a colleague's new passage, and the next key deleted that

- Class: lost
- State: mended
- Found by: an independent tester of the page's last fixes
- Cases: none
- Test: `an undo does not select the text that has replaced %s of an old selection` in `web/tests/typing.test.ts`

**How it showed.** A user had a word selected, and pressed F2. A colleague wrote that word's line anew. Ctrl Z, or Ctrl U, selected all of the new passage, and typing replaced it.

**Cause.** As for [the present selection](selection-swallowed-a-colleagues-passage.md), but in those that the history keeps.

**Fix.** A selection from the history becomes a cursor, unless it lies in the text that is being put back.

**Cost.** Ctrl U brings back only the cursor.

**Independent reading.** Its tests hold in Chromium. Of over 500 random undos, redos and Ctrl U among a colleague's edits, none was seen to select a colleague's new text. An input method was not tried with them.
