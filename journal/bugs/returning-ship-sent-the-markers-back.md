# A returning ship sent back the markers that it had just fetched, ahead of its one line

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_returning_ship_does_not_send_back_the_markers_that_it_has_just_fetched` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** At 16 kbit/s, a removed ship fetched 260,000 markers in 13 minutes. It then sent 2.4 MB, and its line had not come ashore 21 minutes later.

**Cause.** Its edit had been stranded for so long that the council seemed silent, though that only waited for the ship. So the moment the markers were in, the old copy went ashore, with all of them. The edit was issued again seconds later, and queued behind that.
The first guess, that the feed sent a base back, was wrong: a trace showed no base going up.

**Fix.** When a base of a stranded document has come from another site, its old copy waits 90 s on that link, which is time for the claim.

**Cost.** If the council really is silent, that site sees the stranded text up to 90 s later.
