# A parcel's edits never reached a shipmate that was asleep when it was unpacked

- Class: lost
- State: mended
- Found by: `fuzz --parcels`, seed 4102001065 at 5d386a62
- Cases: none
- Test: `a_shipmate_that_slept_while_a_parcel_was_unpacked_gets_its_edits` in `rigs/lab/tests/simulated/parcels.rs`

**How it showed.** A laptop unpacked a parcel while its link to another was stalled. When that link went on, the other acknowledged the parcel's checkpoint without the edits, and kept a different text.

**Cause.** A link that has no room for a change notes that the document is owed, and that its neighbour shows the document's present level. Later it sends only what lies beyond that.
A parcel raised the level before the links had heard of its changes, so those seemed to be there already.

**Fix.** The level is raised after the links have heard, as it is when changes come by a link. An assertion in test builds holds every raising and every holding of a checkpoint to that order.

**Why the fuzzer was slow to find it.** The link must outlast the outage, and nothing else may make the document owed before the parcel does. One seed of about 2,000 drew that.
