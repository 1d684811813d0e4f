//! The figures and the verdict of a scenario tell the truth, also of a fleet that does badly.

use driftline_lab::report::Report;
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use std::sync::atomic::AtomicU64;

fn run(text: &str) -> Report {
    sim::run(&Scenario::parse(text).unwrap(), 1, &AtomicU64::new(0))
}

/// Three fast bases, and a ship whose link has these settings.
fn with_ship(top: &str, link: &str) -> Report {
    let bases = "name = 'base'\ncount = 3\npeers = 1\nup_kbit = 10000\ndown_kbit = 10000";
    run(&format!("{top}\n[[sites]]\n{bases}\n[[sites]]\nname = 'ship'\npeers = 1\n{link}\n[load]\nrate = 5"))
}

fn blames_a_lost_disk(report: &Report) -> bool {
    report.failures.iter().any(|failure| failure.contains("went with its disk"))
}

#[test]
fn a_peer_that_never_hears_of_its_removal_has_not_returned() {
    let events = "duration = '3m'\nevents = [{ at = '10s', do = 'remove', who = ['ship'], for = '2m' }]";
    assert_eq!(with_ship(events, "loss = 1").figures.return_to_reported, Some(f64::INFINITY));
    assert!(with_ship(events, "").figures.return_to_reported < Some(60.0));
}

#[test]
fn a_ship_that_hears_nothing_after_its_absence_has_not_acknowledged() {
    let events = "duration = '5m'\nevents = [{ at = '10s', do = 'outage', who = ['ship'], for = '3m' }]";
    let bytes = |link| with_ship(events, link).notes["longest_absence"]["bytes_to_acknowledged"].as_u64();
    assert_eq!(bytes("loss = 1"), None);
    assert!(bytes("").is_some_and(|bytes| (1_000..100_000).contains(&bytes)), "{:?}", bytes(""));
}

#[test]
fn cleanup_lag_counts_while_no_majority_is_in_contact() {
    // For an hour, two of five are in contact and the others are alone. Edits are made in its first minute.
    let report = run("duration = '1h'\nsettle = '5m'\n\
        events = [{ do = 'outage', who = ['camp.2-4'], for = '1h' }, { at = '1m', do = 'rate' }]\n\
        [[sites]]\nname = 'camp'\ncount = 5\npeers = 1");
    assert!(report.passed && report.figures.cleanup_lag > Some(3500.0), "{report}");
}

#[test]
fn a_lost_disk_excuses_only_what_had_no_time_to_leave() {
    let burst = "{ do = 'burst', who = ['ship'], edits = 100, for = '20s' }";
    let wipe = "{ at = '55s', do = 'empty_disk', who = ['ship'], for = '1s' }";
    let events = |more: &str| format!("events = [{burst}, {wipe}, {more}]");
    let outage = |lasts: &str| events(&format!("{{ do = 'outage', who = ['ship'], for = '{lasts}' }}"));

    // Paths ignore `loss`, so this ship has one, and sends nothing.
    assert!(blames_a_lost_disk(&with_ship(&events(""), "loss = 1")));
    assert!(blames_a_lost_disk(&with_ship(&outage("40s"), "loss = 1")));
    assert!(!blames_a_lost_disk(&with_ship(&outage("46s"), "loss = 1")));
    assert!(!blames_a_lost_disk(&with_ship(&outage("40s"), "loss = 1\nup_kbit = 2")));

    // A thin link is an excuse only while it lasts.
    let thin = |from: &str, lasts: &str| {
        let link = format!("{{ at = '{from}', do = 'link', who = ['ship'], up_kbit = 2, for = '{lasts}' }}");
        events(&format!("{{ do = 'outage', who = ['ship'], for = '40s' }}, {link}"))
    };
    assert!(blames_a_lost_disk(&with_ship(&thin("10s", "31s"), "loss = 1")));
    assert!(blames_a_lost_disk(&with_ship(&thin("50s", "5s"), "loss = 1")));
    assert!(!blames_a_lost_disk(&with_ship(&thin("10s", "45s"), "loss = 1")));

    let cut_off = with_ship(&outage("55s"), "");
    assert!(cut_off.passed && cut_off.figures.destroyed >= 100, "{cut_off}");
}

#[test]
fn an_old_disk_that_turns_to_joining_in_mid_run_shows_no_wrong_text() {
    let report = with_ship(
        "duration = '6m'\nevents = [\
        { at = '4m', do = 'outage', who = ['ship'], for = '20s' },\
        { at = '4m', do = 'old_disk', who = ['ship'], age = '230s', for = '1s' },\
        { at = '4m', do = 'burst', who = ['ship'], edits = 2000, for = '1m' }]\n[documents]\ncount = 40",
        "up_kbit = 24\ndown_kbit = 24",
    );
    assert!(report.passed, "{report}");
}
