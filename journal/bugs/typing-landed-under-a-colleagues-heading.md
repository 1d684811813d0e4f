# An entry that was typed during a restart landed under a colleague's heading

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `typing at the end of %j stays above a colleague's later entry, or is listed` in `web/src/sync/session.test.ts`

**How it showed.** The user's heading was saved, the peer stopped, and they typed on. A colleague's entry came first. The typing was then joined to that entry's last sentence.

**Cause.** Typing on an empty line went by its right neighbour, which at the end of a document is whatever the end has become.

**Fix.** It goes ahead of the colleague's lines if those begin with a line end. If they do not, and have a heading, it has no good place, and is listed.

**Cost.** In that last case the user has to put it back.

**Independent reading.** In Chromium, with the tab closed and open, the first case is now listed whole, the page says "Some typing was not saved", and the colleague's entry is untouched. The list blamed a delete or a move, and now names this reason too. A whole entry [split the colleague's](typing-split-a-colleagues-entry.md), which is mended.
