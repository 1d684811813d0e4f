# A lost commit took an `exact` report for good

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `lost_commit_takes_a_report`
- Test: `a_report_that_a_lost_commit_takes_is_made_again_though_its_last_look_is_left` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** The commit with a returned ship's three reports was spoilt in the log and its copy. The `moved` and the `already-gone` were made again, and the `exact` never was.

**Cause.** Its last look was a later commit, from which the start saved the entry `Settled`. A settled edit got no further look, though it had no report.

**Fix.** An edit is done only if it is settled and has a report. If the entry says that it was `exact`, so does the new report. A give-up goes by the same rule, and calls it `unchecked`.

**Cost.** None.

**Independent reading.** The case held again on real peers. By reading, no way was found to double a report, or to call `exact` an edit that was settled otherwise. No other damage was tried.
