# An old disk beside a slow return refused reads for as long as its link to the voters came and went

- Class: promise
- State: mended
- Found by: an independent tester of [the fix](confirmed-without-a-neighbours-stranded-text.md) that brought it
- Cases: `neighbours.py old_disk_beside_a_slow_return`

**How it showed.** A camp's data was a copy. A returning ship hung from it on 8 kbit/s, with a stranded edit and much to fetch, and the only voter was out of contact for part of every three minutes. Every read got 503 for the 15 minutes watched (S6).

**Cause.** Only the old disk's patience ends the wait for a neighbour's stranded text, and each return of the voters renewed it.

**Fix.** That wait ends four minutes after the last new peer was met (`met_another` in `peer/readiness.rs`). The case broke in 6 runs of 6 without that, and held in 6 of 6 with it. It has no quick test yet.

**Cost.** Such a read may lack the ship's text, and says that it is not confirmed. While the voters are away, reads still wait for four minutes after each of their returns.

**Independent test.** One more run of the case held. Every answer was neither `confirmed` nor `fresh`, and reads were refused in each later absence of the voter. A shipmate that returns after the four minutes was not tried.
