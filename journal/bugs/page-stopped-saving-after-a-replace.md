# The page stopped saving after the text around a selection was replaced

- Class: promise
- State: mended
- Found by: an independent tester of the page's last fixes
- Cases: none
- Test: `saving goes on after the text around a selection has been replaced` in `web/tests/typing.test.ts`

**How it showed.** A digit of "1200" was selected, and "Replace all" made it "1430". After the peer's next restart, or a large edit, the page said "Not yet saved" and stayed so.

**Cause.** CodeMirror turns such a selection inside out. [The guard on selections](woken-tab-drops-typing-over-a-selection.md), new at 040d2043, then threw at every change, and so kept the session from going live.

**Fix.** Such a selection becomes a cursor.

**Cost.** None.

**Independent reading.** Its test holds in Chromium. So did over 40 random runs of 40 steps on two real peers, which mixed replacing, selecting, undo, F2 and edits that force a re-read: the page threw nothing, and saved to the end.
