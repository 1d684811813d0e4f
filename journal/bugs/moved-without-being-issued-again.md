# An edit is `moved` though it was never issued again

- Class: wrong
- State: open
- Found by: the fuzzer, in seed 483942536
- Test: `known_issue_an_edit_is_moved_though_it_was_never_issued_again` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** A peer reported an edit as `moved`, though it was never issued again and nobody else had deleted its anchor. The seed passes at 88f13e35, where it has another history.

**Cause.** Not traced. No fix has been tried.
