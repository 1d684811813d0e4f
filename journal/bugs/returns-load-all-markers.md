# A return loads all the markers of a document

- Class: promise
- State: open
- Found by: a reading of the manual against the promises
- Cases: none
- Test: `known_issue_a_removed_ship_comes_home_without_loading_all_the_markers` in `rigs/lab/tests/simulated/segments.rs`, which is expected to fail

**Cause.** Issuing stranded edits again, reporting on them, and a write-off each work on a whole copy, at about 20 bytes a marker. That lasts for one turn.
A laptop that returns with 70,000 edits peaks at 89 MiB, of which we have not measured the markers' share.

**Left to try.** [Stage them on disk](../markers-in-segments.md). Nothing has been tried.
