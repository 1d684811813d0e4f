# An entry that was begun during a restart went between a colleague's heading and their words

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `typing %j on an empty line does not split a colleague's %j` in `web/src/sync/session.test.ts`

**How it showed.** The user pressed F2 and typed while the peer was down, and a colleague appended an entry. Everyone then read the colleague's heading, the user's entry, and the colleague's words.

**Cause.** The fix for [typing under a colleague's heading](typing-landed-under-a-colleagues-heading.md) put typing that begins with a line end after the first line of whatever had come between.

**Fix.** It does so only if that finishes the line on which the typing began. Otherwise it follows the whole passage, or is listed if it would pass for part of that entry.

**Cost.** None.

**Independent reading.** In Chromium on real peers, six pairs of typing and a colleague's passage, with and without headings and line ends. No passage was split and no lines ran together. Five were placed, and one was listed.
