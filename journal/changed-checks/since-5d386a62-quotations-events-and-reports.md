# Four checks that the code outgrew

- **`destroy_the_second_entry`, in the process tests of losses,** took any place where both entries stand together for a compacted base, and began again. A pending seal now quotes both, so it began again for ever. It now leaves out the seal's copy, which follows a space. What the ten tests assert is unchanged.
- **Two tests of one replica** have no links, so nothing took their events, and the new assertion that links hear of a change first failed. They now take those events. The assertion stays.
- **The checker's report of a lost edit** named the first span that a peer lacks, for each peer. Seals in flight filled its 50 lines, and could hide a saved edit. It now names a saved edit first, and at most five peers that lack only other ids. So too it lists at most five rejected requests. Any run that failed still fails.
- **The preview of a text that is slow to parse** took 95 and 166 s of its 180 beside the other tests, and then ran out. It told a parse in pieces from a whole one only by that limit. It now has 8,000 quotations in place of 20,000, takes 14 s alone, and asserts that the page says it was done in pieces.
