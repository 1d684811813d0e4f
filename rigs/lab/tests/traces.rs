//! The trace tools tell a right text from a wrong one.

use driftline_lab::trace::{Trace, churn, measure};
use std::time::Duration;

fn matches(json: &str) -> anyhow::Result<(bool, bool)> {
    let report = measure(&Trace::parse(json.as_bytes())?, Duration::ZERO)?;
    Ok((report.matches, report.matches_reversed))
}

#[test]
fn a_sequential_trace_must_end_in_its_text() {
    let trace = r#"{"startContent": "w", "endContent": "END",
        "txns": [{"patches": [[1, 0, "ind 40°"]]}, {"patches": [[5, 2, "55"], [8, 0, "!", "1970-01-01"]]}]}"#;
    assert_eq!(matches(&trace.replace("END", "wind 55°!")).unwrap(), (true, true));
    assert_eq!(matches(&trace.replace("END", "wind 40°!")).unwrap(), (false, false));
    assert!(matches(&trace.replace("[8,", "[9,")).is_err());
}

#[test]
fn concurrent_authors_see_only_their_parents_and_ties_are_noticed() {
    let trace = r#"{"kind": "concurrent", "numAgents": 2, "endContent": "END", "txns": [
        {"agent": 0, "parents": [], "patches": [[0, 0, "ab"]]},
        {"agent": 0, "parents": [0], "patches": [[0, 0, "x"]]},
        {"agent": 1, "parents": [0], "patches": [[AT, 0, "y"]]},
        {"agent": 1, "parents": [1, 2], "patches": [[4, 0, "z"]]}]}"#;
    assert_eq!(matches(&trace.replace("AT", "1").replace("END", "xaybz")).unwrap(), (true, true));
    let (forward, reversed) = matches(&trace.replace("AT", "0").replace("END", "xyabz")).unwrap();
    assert_ne!(forward, reversed);
    assert!(matches(&trace.replace("AT", "1").replace("[1, 2]", "[3]")).is_err());
}

#[test]
fn the_churn_keeps_its_size_and_counts_its_markers() {
    let samples = churn::measure("sea ice drifts north", 7, 60_000, 60_000).unwrap();
    assert!(samples[0].live_bytes.abs_diff(churn::SIZE) < 200 && samples[0].heap_bytes > samples[0].live_bytes);
    assert!(samples[0].kept_markers > 50_000);
}
