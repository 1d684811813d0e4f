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
fn cleanup_need_not_wait_for_a_removed_peer_to_look_at_its_last_edits() {
    let report = run(include_str!("../../../../scenarios/early-removal.toml"), 1);
    assert!(report.passed, "{report}");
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
fn a_root_is_replaced_in_seconds_though_every_peer_lags() {
    let report = run(include_str!("../../../../scenarios/slow-failover.toml"), 1);
    assert!(report.passed, "{report}");
}

#[test]
#[should_panic(expected = "return_to_reported is")]
fn known_issue_eight_ships_with_slow_disks_take_over_400_s_to_return() {
    let report = run(include_str!("../../../../scenarios/mass-return.toml"), 1);
    assert!(report.failures.iter().all(|it| it.starts_with("return_to_reported")), "it fails in another way");
    assert!(report.passed, "{report}");
}

#[test]
fn a_member_in_good_standing_is_not_reanchored_however_long_it_is_away() {
    let report = run(include_str!("../../../../scenarios/good-standing.toml"), 1);
    assert!(report.passed, "{report}");
}

#[test]
fn a_sound_link_with_brief_contacts_is_not_dropped_as_garbage() {
    let report = run(include_str!("../../../cases/wire-honest-garbage.toml"), 1);
    assert!(report.passed, "{report}");
    assert!(report.notes["counts"]["garbage on a link"].is_null());
}

#[test]
fn a_relay_codes_most_changes_once_and_a_child_that_drops_out_catches_up() {
    let scenario = r#"
        duration = "20s"
        events = [{ at = "12s", do = "outage", who = ["town.3"], for = "5s" }]
        sites = [
            { name = "hub", peers = 1, up_kbit = 400000, down_kbit = 400000, rtt = "40ms" },
            { name = "town", count = 10, peers = 1, up_kbit = 20000, down_kbit = 20000, rtt = "40ms" },
        ]
        documents = { count = 60, median = 1000 }
        load = { rate = 400 }
    "#;
    let report = run(scenario, 1);
    assert!(report.passed, "{report}");
    // Of some 8,000 changes, which ten children would each have had coded for them.
    assert!(report.notes["counts"]["coding shared"].as_u64() > Some(40_000), "{}", report.notes["counts"]);
}

#[test]
fn a_hub_passes_on_what_ships_bring_back_in_short_turns_and_with_few_bulk_channels() {
    let scenario = r#"
        duration = "50s"
        events = [
            { at = "2s", do = "outage", who = ["ship.0-2"], for = "40s" },
            { at = "3s", do = "burst", who = ["ship.0-2"], edits = 6000, docs = [41, 42, 43, 44, 45, 46, 47, 48], for = "35s" },
        ]
        sites = [
            { name = "hub", peers = 1, up_kbit = 30000, down_kbit = 30000, rtt = "80ms" },
            { name = "ship", count = 30, peers = 1, holds = 5 },
        ]
        documents = { count = 400, median = 300, folders = 8 }
        load = { rate = 30, skew = 0 }
    "#;
    let report = run(scenario, 1);
    assert!(report.passed, "{report}");
    let counts = &report.notes["counts"];
    assert!(counts["turn's quota spent"].as_u64() > Some(0), "{counts}");
    assert!(counts["bulk begun"].as_u64() < Some(20), "{counts}");
}

#[test]
fn a_slow_hub_keeps_open_documents_live_through_a_rush_in_little_memory() {
    let scenario = r#"
        duration = "30s"
        events = [{ at = "1s", do = "outage", who = ["away"], for = "24s" }]
        sites = [
            { name = "hub", count = 2, peers = 1, up_kbit = 30000, down_kbit = 30000, rtt = "80ms", speed = 0.25 },
            { name = "ship", count = 50, peers = 1, holds = 4 },
            { name = "away", count = 20, peers = 1, holds = 4, activity = 12 },
        ]
        documents = { count = 2000, median = 300, folders = 20 }
        load = { rate = 1200 }
    "#;
    let report = run(scenario, 1);
    assert!(report.passed, "{report}");
    assert!(report.figures.by_name()["steady_p99"].as_f64() < Some(1.55), "{report}");
    assert!(report.figures.peak_memory < Some(17 << 20), "{report}");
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
    for count in ["view shed its markers", "view made whole", "delta coded as a job", "preview"] {
        assert!(report.notes["counts"][count].as_u64() > Some(0), "{count}");
    }
}

#[test]
fn nobody_loads_all_the_markers_of_an_absence() {
    let report = run(include_str!("../../../../scenarios/week-away-quick.toml"), 2);
    assert!(report.passed, "{report}");
    let count = |what: &str| report.notes["counts"][what].as_u64().unwrap_or(0);
    assert!(
        count("base extended by segments") + count("base by root and segments") > 0
            && count("preview made from summaries") > 0
    );
    assert_eq!(count("segments joined") + count("segments did not fit"), 0);
}

#[test]
fn a_small_busy_document_keeps_within_its_multiple_between_cleanups() {
    let report = run(include_str!("../../../../scenarios/small-and-busy.toml"), 1);
    assert!(report.passed, "{report}");
    assert!(report.notes["counts"]["view trimmed"].as_u64() > Some(0));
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

#[test]
fn a_vessel_comes_home_while_all_the_fast_sites_are_dark() {
    let scenario = r#"
        duration = "40m"
        events = [
          { at = "1m", do = "outage", who = ["vessel"], for = "19m" },
          { at = "5m", do = "remove", who = ["vessel"], via = "hub.0.0" },
          { at = "15m", do = "power_loss", who = ["hub"], for = "20m" },
          { at = "20.2m", do = "return", who = ["vessel"] },
        ]
        sites = [
          { name = "hub", count = 4, peers = 4, up_kbit = 20000, down_kbit = 20000 },
          { name = "station", count = 5, peers = 1 },
          { name = "vessel", count = 1, peers = 2 },
        ]
        documents = { count = 4 }
        load = { rate = 1 }
        expect = { delay_p99 = { max = 60 } }
    "#;
    let report = run(scenario, 2);
    assert!(report.passed, "{report}");
}

#[test]
fn laptops_that_keep_restarting_do_not_take_the_council_from_the_bases() {
    let scenario = r#"
        duration = "10m"
        events = [
          { at = "10s", do = "restart", who = ["laptop"], for = "10ms", every = "4s" },
        ]
        sites = [
          { name = "base", count = 4, peers = 1, up_kbit = 20000, down_kbit = 20000 },
          { name = "laptop", count = 6, peers = 1 },
        ]
        documents = { count = 2 }
        load = { rate = 1 }
    "#;
    let report = run(scenario, 2);
    assert!(report.passed, "{report}");
    assert!(report.notes["counts"]["checkpoint"].as_u64() >= Some(10), "at least one a minute: {report}");
}

#[test]
fn two_voters_that_lose_what_they_had_cut_go_on_and_clean_up() {
    let scenario = include_str!("../../../../scenarios/two-lost-disks.toml");
    // At 24 kbit/s the first to lose its disk may catch up before the second does, and then no cut is lost.
    let thinner = scenario.replace("kbit = 24", "kbit = 12");
    let [as_written, thinner] = [scenario, &thinner].map(|text| run(text, 1));
    for report in [&as_written, &thinner] {
        assert!(report.passed && report.figures.rejected < 3000, "{report}");
    }
    assert_eq!(thinner.notes["counts"]["cut written off"].as_u64(), Some(1));

    // Only time in which that link is full is excused, and only so many bytes.
    let read = |sample: &serde_json::Value| {
        ["seconds", "bytes_between_sites", "markers"].map(|it| sample[it].as_f64().unwrap())
    };
    let series = Vec::from_iter(thinner.notes["series"].as_array().unwrap().iter().map(read));
    let slack = series.iter().zip(&series[1..]).map(|(&[from, before, _], &[to, after, markers])| {
        if from >= 1800.0 && markers > 0.0 && (after - before) / (to - from) < 1200.0 { to - from } else { 0.0 }
    });
    let (slack_seconds, bytes) = (slack.sum::<f64>(), series[series.len() - 1][1]);
    assert!(slack_seconds < 300.0 && bytes < 4.5e6, "{slack_seconds} s of slack, {bytes} bytes");
}

/// Three bases, and twenty stations of which four may be told a wrong rate.
fn bases_and_stations(told_four: &str, told_others: &str) -> Report {
    let scenario = format!(
        r#"
        duration = "90s"
        sites = [
          {{ name = "base", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" }},
          {{ name = "four", count = 4, peers = 2, loss = 0.005, {told_four} }},
          {{ name = "station", count = 16, peers = 1, loss = 0.005, {told_others} }},
        ]
        documents = {{ count = 40 }}
        load = {{ rate = 400 }}
        "#
    );
    let report = run(&scenario.replace(",  }", " }"), 2);
    assert!(report.passed, "{report}");
    report
}

#[test]
fn sites_that_are_told_nothing_or_far_too_much_are_as_live_as_those_told_the_truth() {
    let delay = |report: Report| report.figures.by_name()["delay_p99"].as_f64().unwrap();
    let truth = delay(bases_and_stations("", ""));
    assert!(delay(bases_and_stations("told_kbit = 0", "told_kbit = 0")) < 1.5 * truth);
    let boasting = bases_and_stations("told_kbit = 100000", "");
    assert_eq!(boasting.notes["counts"]["uplink found slow"].as_u64(), Some(4));
    assert!(delay(boasting) < 1.5 * truth);
}

#[test]
fn a_fast_site_that_is_told_nothing_becomes_a_hub_while_it_is_fast() {
    let run_with = |told: &str, duration: &str, events: &str| {
        let scenario = format!(
            r#"
            duration = "{duration}"
            events = [{events}]
            sites = [
              {{ name = "station", count = 20, peers = 1, loss = 0.005{told} }},
              {{ name = "base", count = 2, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms"{told} }},
            ]
            documents = {{ count = 4 }}
            load = {{ rate = 5 }}
            "#
        );
        let report = run(&scenario, 2);
        assert!(report.passed, "{report}");
        let count = |name| report.notes["counts"][name].as_u64().unwrap_or(0);
        (report.figures.delay_p50.unwrap(), ["uplink found fast", "uplink found slow again"].map(count))
    };
    let (truth, _) = run_with("", "5m", "");
    let (delay, found) = run_with(", told_kbit = 0", "5m", "");
    assert!(delay < 1.2 * truth && found == [2, 0], "{delay} against {truth}, {found:?}");
    let backup = r#"{ at = "1m", do = "link", who = ["base.0"], up_kbit = 352, down_kbit = 352 }"#;
    assert_eq!(run_with(", told_kbit = 0", "15m", backup).1, [2, 1]);
}

#[test]
fn a_hub_on_its_backup_is_found_slow_and_then_fast_again() {
    let scenario = r#"
        duration = "25m"
        events = [{ at = "1m", do = "link", who = ["base.0"], up_kbit = 88, down_kbit = 88, rtt = "1s", for = "12m" }]
        sites = [
          { name = "base", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" },
          { name = "ship", count = 3, peers = 1, told_kbit = 0, queue = "30s" },
        ]
        documents = { count = 2 }
        load = { rate = 2 }
    "#;
    let report = run(scenario, 2);
    assert!(report.passed, "{report}");
    let found = ["uplink found slow", "uplink found fast again"].map(|count| report.notes["counts"][count].as_u64());
    assert_eq!(found, [Some(1); 2]);
}

/// Three of the five voters are behind links that carry half of the surge. It ends, and then a hub loses power.
#[test]
fn a_restart_at_the_end_of_a_run_takes_nothing_off_its_stability_bytes() {
    let [steady, restarted] = ["", r#"{ at = "595s", do = "restart", who = ["camp"], for = "2s" }"#].map(|event| {
        let fleet = r#"
            duration = "10m"
            settle = "3m"
            sites = [{ name = "camp", count = 3, peers = 1 }]
            documents = { count = 5 }
            load = { rate = 0.5 }
        "#;
        run(&format!("{fleet}events = [{event}]"), 2).figures.stability_bytes_per_s.unwrap()
    });
    assert!(steady > 0.0 && restarted > 0.9 * steady, "{restarted} against {steady}");
}

#[test]
fn a_link_too_thin_for_the_load_keeps_open_documents_live_and_falling_behind_adds_no_work() {
    let scenario = r#"
        duration = "150s"
        settle = "5m"
        events = [{ at = "10s", do = "rate", rate = 2000, for = "60s" }, { at = "75s", do = "power_loss", who = ["base.1"], for = "30s" }]
        sites = [
            { name = "base", count = 2, peers = 3, up_kbit = 10000, down_kbit = 10000, rtt = "100ms", activity = 50 },
            { name = "ship", count = 3, peers = 1, up_kbit = 22, down_kbit = 32, loss = 0.01 },
        ]
        documents = { count = 300, median = 2000 }
        load = { rate = 200 }
        expect = { delay_p99 = { max = 4 }, stability_bytes_per_s = { max = 30 }, signature_bytes_per_s = { max = 50 } }
    "#;
    let report = run(scenario, 2);
    assert!(report.passed, "{report}");
    for count in ["bulk begun", "ragged vote held back", "scraps left out of a subscription"] {
        assert!(report.notes["counts"][count].as_u64() > Some(0), "{count}");
    }
}

#[test]
fn a_ship_that_ends_on_a_preview_is_late_and_its_text_is_right() {
    let report = run(include_str!("../../../../scenarios/markers-on-their-way.toml"), 1);
    let others = Vec::from_iter(report.failures.iter().filter(|failure| !failure.ends_with(" markers")));
    assert!(matches!(others[..], [late] if late.contains("at the end ship.0.0 lacks")), "{report}");
}

#[test]
fn memory_keeps_its_multiple_and_cleanup_ends_after_a_surge_on_links_that_are_far_too_thin() {
    let report = run(include_str!("../../../../scenarios/thin-surge-quick.toml"), 1);
    assert!(report.passed, "{report}");
}

#[test]
fn so_they_do_among_a_hundred_sites_with_a_surge_and_returns() {
    let report = run(include_str!("../../../../scenarios/many-sites-quick.toml"), 2);
    assert!(report.passed, "{report}");
}

/// The load of `peak-short` on twenty sites.
fn assert_an_edit_costs_at_most_eight_bytes(is_bare: bool) {
    let scenario = format!(
        "seed = 108\nduration = '40s'\nsettle = '3m'\n\
         sites = [{{ name = 'base', peers = 1, up_kbit = 10000, down_kbit = 10000 }},\
                  {{ name = 'station', count = 20, peers = 1 }}]\n\
         documents = {{ count = 200, sigma = 1.2 }}\n\
         load = {{ rate = 1000, bare = {is_bare} }}\n\
         expect = {{ bytes_per_edit = {{ max = 8 }} }}"
    );
    let report = run(&scenario, 2);
    assert!(report.passed, "{:?}", report.failures);
}

#[test]
fn an_edit_at_the_peak_costs_at_most_eight_bytes() {
    assert_an_edit_costs_at_most_eight_bytes(false);
}

#[test]
#[should_panic(expected = "bytes_per_edit")]
fn known_issue_an_edit_that_names_no_run_costs_at_most_eight_bytes() {
    assert_an_edit_costs_at_most_eight_bytes(true);
}

#[test]
fn with_no_hub_a_ship_that_is_back_fills_its_downlink_from_several_neighbours() {
    let scenario = r#"
        duration = "16m"
        settle = "4m"
        events = [{ at = "10s", do = "outage", who = ["ship.5"], for = "15m" }]
        sites = [{ name = "ship", count = 6, peers = 1, up_kbit = 96, down_kbit = 480 }]
        documents = { count = 12, median = 60000 }
        load = { rate = 1, skew = 0, open = 12, span = 1000, grow = 2, alphabet = "unicode", mix = { type = 1, paste = 1 } }
    "#;
    let report = run(scenario, 1);
    assert!(report.passed && report.counts.contains_key("documents striped"), "{report}");
    // It takes 51 s through the parent alone.
    assert!(report.figures.delay_p99.is_some_and(|delay| delay < 45.0), "{report}");
}
