# A refresh could put an insert behind text that it stood before

- Class: wrong
- State: mended
- Found by: reading, while tracing [another](a-reissued-insert-changed-sides-unreported.md)
- Cases: none
- Test: `a_refresh_does_not_follow_a_marker_past_text_that_another_carrier_has_put_before_it` in `crates/text/tests/text/cases.rs`

**How it showed.** Only in that test: "wind 40 kn" became "wind  kn40".

**Cause.** A refresh keeps an insert behind a marker whose delete may come to nothing. Another carrier may already have put the insert's right neighbour before that marker.

**Fix.** Such a marker counts only if it stands between the same survivors as it did. That was so only for carried ones.
