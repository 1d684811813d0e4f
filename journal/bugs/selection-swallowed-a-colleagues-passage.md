# A selection took in the passage that replaced its text, and the next key deleted that

- Class: lost
- State: mended
- Found by: an independent tester of the clients
- Cases: `selection_swallows_a_passage_of_a_large_edit`, `selection_swallows_a_passage_after_a_restart`
- Test: `a selection does not take in the text that replaces %s of it` in `web/tests/typing.test.ts`

**How it showed.** A user had one word selected, and a colleague wrote its line anew as 200 lines. Once the page had read the text again, all of those were selected, and typing replaced them.

**Cause.** A deletion and the insertion beside it come as one replacement, and CodeMirror maps a range inside that to the whole of it.

**Fix.** After a change from the peer, a selection runs from the first to the last of its old characters that are left, or is a cursor.

**Cost.** None. What a colleague writes in the middle of a selection is still selected with it.

**Independent reading.** Both cases hold in Chromium. [An undo could still bring such a selection back](undo-selected-a-colleagues-passage.md), which is mended.
