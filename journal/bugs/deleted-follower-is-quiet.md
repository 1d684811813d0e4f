# A member's deleted edit followed a moved passage, with no report

- Class: promise
- State: mended
- Found by: `promises-short`, seed 2, at d84844c2 on a busy machine
- Cases: none
- Test: `so_is_it_though_it_has_deleted_that_again` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `T3/no-one-order`. A member typed inside a shipmate's stranded passage, and deleted that four seconds later. The passage came home on the other side of a third edit.
Seven peers showed the member's edit there for a tenth of a millisecond, until its delete came. It had no report.

**Cause.** [The earlier fix](follower-of-anothers-moved-passage-is-quiet.md) asked for grounds only of edits that had text left. But the insert and its delete are issued again one after the other, and a link can drop between them.
The real run cannot be replayed, so the test scripts what its record shows.

**Fix.** Every quiet insert needs the same grounds, whether or not it has been deleted.

**Cost.** Such an edit now has an `exact` report.
