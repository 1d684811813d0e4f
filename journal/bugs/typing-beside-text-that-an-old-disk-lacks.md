# The page put typing in the wrong place, if its peer came back without the text beside it

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `typing %s text that an old disk lacks is listed` in `web/src/sync/session.test.ts`

**How it showed.** "Day 3" was typed after "Day 2" while the peer was down, and the folder was put back from before Day 2. Everyone then had Day 3 before Day 2, on one line, and nothing was listed.

**Cause.** The page asked the peer only whether it lacked what the typing deleted. A missing neighbour passed for a deleted one, so the other was used.

**Fix.** It asks about the neighbours too, and lists the typing if one may come back.

**Cost.** None worth measuring.

**Independent reading.** Read the change, and ran the finder's case again on real peers in Chromium. It holds, and nothing more was found.
