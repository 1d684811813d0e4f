# The simulator's checker refutes an `unchecked` that seems to be true

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_the_checker_refutes_an_unchecked_whose_marker_went_between_two_looks` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** One of 3,000 fresh fuzz seeds failed with "Unchecked … though cleanup waited for it to look at the markers":
`driftline-lab fuzz --seeds 1 --first 3315601425`, at 037bdfb and at 7e50cb6.

**Cause.** An independent reader of the trace judged the report true, and the checker's [new rule](../changed-checks/reports.md) too strict. The peer acknowledged a cut that had
its own side's delete of the anchor, but not yet the edit. So cleanup waited for it, and still took the marker before its last look. The rule, in
`rigs/lab/src/check/reports.rs`, allows `unchecked` only for a marker that cleanup could take without waiting for that peer, after damage, or in a document that was given up.

**Tried.** Nothing: the program and the rule are unchanged. The test scripts the reader's account, and fails by the same rule.
