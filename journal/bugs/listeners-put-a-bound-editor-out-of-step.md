# A listener that edited or threw made a bound editor lose typing, while it said saved

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a bound editor goes on saving after an onUnsaved that %s` in `web/tests/client.test.ts`, and the five tests after it

**How it showed.** An `onUnsaved` that dispatched to the editor turned the binding off, and later keys were neither saved nor handed back. One that threw stopped all sending.
A listener that called `edit` and then dispatched had other characters deleted than it meant. An emoji that came in halves was saved as two U+FFFD, unseen.
A change that also reconfigured the editor was dropped. After the peer got a new token, `saved()` never ended.

**Cause.** A program's code ran in the middle of a change, when the session, the editors and CodeMirror were not yet in step. The binding took equal lengths for proof that they were.

**Fix.** `onUnsaved` runs in a microtask, and `isSaved` waits for it. Each editor has its own queue of changes, which waits while CodeMirror is updating. Its edits are
carried over that queue, and its whole text is compared with what it should have. It is told of each U+FFFD. A document has one plugin, which outlasts a reconfiguration.
When a socket fails, the client asks by HTTP whether the token is refused, and if so hands the typing back and closes.

**Cost.** One comparison of texts for each key, which skips the parts that they share. One more request for each failed connection.
An editor that is given a stale `EditorState` still locks: nothing says whether its text is meant to replace the document's.
