# A report of text that is not in the document pointed at a place that had moved on

- Class: wrong
- State: mended
- Found by: an independent tester of the page
- Cases: none
- Test: `a_report_points_at_its_place_for_as_long_as_any_id_holds_that` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** Once cleanup had taken an edit's markers, its report led to whatever stood at the old position.

**Cause.** The report stored a number.

**Fix.** It stores the ids of its neighbours. If none of those is left, it has no position.
