# Typing that was placed twice forgot which changes it had crossed

- Class: wrong
- State: mended
- Found by: reading the code
- Cases: none
- Test: `typing that crossed a change still says so after a second restart (sent: %s)` in `web/src/sync/replica.test.ts`

**How it showed.** On a model of the peer. Typing that had waited for its peer met a colleague's change to the same word. If the connection broke again before it was saved, it went without its passages, and so raised no conflict.

**Cause.** Each placing worked the passages out anew, from a text that by then had the colleague's change.

**Fix.** Those that the peer has not taken are kept, while their ends are in the text. So is the mark of an undo.

**Cost.** None.
