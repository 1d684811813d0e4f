//! A return costs each link what its site lacks, and the hub little more than one link does.

use driftline_lab::report::Report;
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use std::sync::atomic::AtomicU64;

fn run(text: &str) -> Report {
    let report = sim::run(&Scenario::parse(text).unwrap(), 1, &AtomicU64::new(0));
    assert!(report.passed, "{report}");
    report
}

fn count(report: &Report, name: &str) -> u64 {
    report.notes["counts"][name].as_u64().unwrap_or(0)
}

#[test]
fn a_hub_codes_one_net_change_for_all_the_ships_that_were_out_together() {
    let report = run(r#"
        duration = "200s"
        events = [{ at = "5s", do = "outage", who = ["ship"], for = "3m" }]
        sites = [
            { name = "base", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" },
            { name = "ship", count = 12, peers = 1, activity = 0 },
        ]
        documents = { count = 3, median = 1000 }
        load = { rate = 90, open = 0 }
    "#);
    let [coded, shared] = ["delta coded", "delta shared"].map(|name| count(&report, name));
    assert!(shared >= coded && coded > 0, "{coded} coded, {shared} shared");
}

/// The ships are still being sent what the others typed when a checkpoint covers it.
#[test]
fn a_checkpoint_in_mid_return_has_nothing_sent_twice() {
    let report = run(r#"
        duration = "190s"
        settle = "6m"
        events = [{ at = "5s", do = "outage", who = ["ship"], for = "3m" }]
        sites = [
            { name = "base", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms", activity = 0 },
            { name = "ship", count = 4, peers = 1, down_kbit = 20 },
        ]
        documents = { count = 4, median = 20000 }
        load = { rate = 160, open = 0 }
    "#);
    assert_eq!(count(&report, "base by net change"), 0);
    assert!(report.figures.all_p99 < Some(75.0), "{report}");
}

/// No checkpoint has what they typed.
#[test]
fn a_hub_codes_once_what_ten_ships_bring_back_together() {
    let report = run(r#"
        duration = "130s"
        settle = "4m"
        events = [{ at = "5s", do = "outage", who = ["ship"], for = "2m" }]
        sites = [
            { name = "base", peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms", speed = 0.1 },
            { name = "ship", count = 10, peers = 1 },
        ]
        documents = { count = 2, median = 50000 }
        load = { rate = 240, doc_cap = 120, open = 2 }
    "#);
    let [made, sent] = ["recording made", "recording sent"].map(|name| count(&report, name));
    assert!(sent >= 3 * made && made > 0, "{made} made, {sent} sent");
}
