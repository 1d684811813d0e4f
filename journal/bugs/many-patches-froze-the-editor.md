# One edit with many patches on a long line froze every tab that had it open

- Class: hang
- State: mended
- Found by: not recorded
- Cases: none
- Test: `ten thousand changes to one long line of emoji are shown` in `web/tests/odd-text.test.ts`

**How it showed.** 10,000 patches on a line of 250,000 emoji: the tab did not answer in 40 s.

**Cause.** Each patch made the line anew, and each position in it was found by reading it from the start.

**Fix.** After a change of over 200 patches the page reads the text again, as it did only while typing was pending. Positions
are found by a binary search.

**Cost.** Such a change costs one more reading of the text from the peer on the same laptop. On a line of over
50,000 characters the editor takes it as one replacement, so undo no longer reaches what was typed within that.
