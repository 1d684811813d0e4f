# A removed laptop that had moved changed its link to the crew for ever

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews and addresses
- Test: `a_removed_laptop_that_has_gone_ashore_keeps_one_link_to_its_crew` in `rigs/lab/tests/simulated/chains.rs`

**How it showed.** One of three removed laptops was given another site in its settings, with no council in reach. It left one shipmate for the other every few seconds. On a link of 10 kbit/s the idle crew
sent 440 bytes a second, and 30 kB of text took up to two minutes. With one shipmate, it kept its link. It was so before [the crew's tree](crew-in-a-chain.md) too.

**Cause.** It left a link that went to another site, by what the two ends said, for any peer that was at its own site, by the roster. The new link was no more local than the old.

**Fix.** It leaves a link for a cheaper one only if the roster has the other end elsewhere too.

**Cost.** If it is the shipmate that has moved, the link to that one is kept while it works, though a local one could be had.

**Independent reading.** Read the change, and ran the finder's case again on real peers. The link did not change in two minutes of their time, the idle crew sent 34 bytes a second, and 30 kB took half a minute.
