# An `unchecked` report names no request

- Class: promise
- State: open
- Found by: the fuzzer, in seed 689343365
- Test: `known_issue_a_report_is_for_no_client` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** A peer made an `unchecked` report of one id, with no text and an empty request id. The seed passes at 88f13e35, where it has another history.

**Cause.** Not traced. No fix has been tried.
