# The page showed an old disk's text with no warning

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `a text is not fresh on the word of a neighbour that may be as stale` in `web/src/sync/tab.test.ts`

**How it showed.** "Runway CLOSED" had reached everyone. Two laptops at two sites were put back from backups while the shore was down. Their pages said "Runway open", and not "May be out of date".

**Cause.** The page went by `fresh` alone, which any neighbour at another site can give. It never read `confirmed`.

**Fix.** It needs both.

**Cost.** The warning also stays on sound laptops that were started with no voters in reach, and meet only each other.

**Independent reading.** Read the change, and ran the finder's case again on real peers in Chromium. It holds, and nothing more was found.
