//! Scenarios in the simulator.

use driftline_lab::report::Report;
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use std::sync::atomic::AtomicU64;

fn run(text: &str, threads: usize) -> Report {
    sim::run(&Scenario::parse(text).unwrap(), threads, &AtomicU64::new(0))
}

#[test]
fn smoke_passes() {
    let report = run(include_str!("../../../../scenarios/smoke.toml"), 2);
    assert!(report.passed, "{report}");
    assert!(sim::draw(&serde_json::to_value(&report).unwrap()).unwrap().contains("Markers"));
}

#[test]
fn every_kind_of_event_passes_and_the_report_is_the_same_on_any_number_of_threads() {
    let [one, many] = [1, 4].map(|threads| {
        let mut report = run(include_str!("../../../../scenarios/every-event.toml"), threads);
        assert!(report.passed, "{report}");
        report.notes.remove("effort");
        serde_json::to_string(&report).unwrap()
    });
    assert!(one == many);
}

#[test]
fn a_busy_vessel_returns_with_few_claims() {
    let report = run(include_str!("../../../../scenarios/vessel-returns.toml"), 1);
    assert!(report.passed, "{report}");
    let claims = ["claim granted", "claim denied"].map(|count| report.notes["counts"][count].as_u64().unwrap_or(0));
    assert!(claims[0] + claims[1] < 60, "{claims:?}");
}

#[test]
fn edits_that_a_preview_hides_do_not_wait_for_its_markers() {
    let report = run(include_str!("../../../../scenarios/two-ships-return.toml"), 2);
    assert!(report.passed, "{report}");
    assert!(report.notes["counts"]["preview renewed"].as_u64() > Some(0));
}

#[test]
fn ships_catch_up_on_more_markers_than_a_view_keeps() {
    let report = run(include_str!("../../../../scenarios/many-markers.toml"), 2);
    assert!(report.passed, "{report}");
    for count in ["view shed its markers", "view made whole", "delta coded as a chore", "preview"] {
        assert!(report.notes["counts"][count].as_u64() > Some(0), "{count}");
    }
}

#[test]
fn a_delay_is_what_the_links_make_it() {
    let report = run("[[sites]]\nname = 'far'\ncount = 2\npeers = 1\nrtt = '6s'\n[load]\nopen = 10", 1);
    assert!((6.0..7.0).contains(&report.figures.delay_p50.unwrap()), "{report}");
}

#[test]
fn a_link_that_loses_everything_fails_the_run() {
    let report = run("[[sites]]\nname = 'base'\n[[sites]]\nname = 'ship'\nloss = 1", 1);
    assert!(report.failures.iter().any(|failure| failure.contains("pairs are infinite")), "{report}");
    assert_eq!(report.figures.all_p99, Some(f64::INFINITY));
}
