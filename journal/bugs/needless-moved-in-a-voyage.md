# An edit that kept its place is `moved`

- Class: wrong
- State: open
- Found by: the fuzzer, in voyage 689342502 and seed 483950723
- Test: `known_issue_an_edit_that_kept_its_place_is_moved_in_a_voyage` and `known_issue_an_edit_that_kept_its_place_is_moved_in_a_storm` in `rigs/lab/tests/simulated/fuzzer.rs`, which replay the seeds

**How it showed.** The checker found a `moved` report of an edit that had kept its place. It may be [the known bug](moved-after-the-move.md).

**Cause.** Not traced. No fix has been tried.
