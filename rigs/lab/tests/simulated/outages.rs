//! Being behind makes no more work than it leaves. These count work, since the simulator has no processor.

use driftline_lab::fleet::{Crowding, Fleet, Plan};
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use driftline_protocol::api::Request;
use driftline_protocol::config::Thresholds;
use driftline_text::Splice;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

fn rebuilds(count: impl Fn(&str) -> Option<u64>) -> u64 {
    ["view made whole", "view built again, thin"].into_iter().filter_map(count).sum()
}

fn rebuilds_in(fleet: &mut Fleet) -> u64 {
    let counts = fleet.counts();
    rebuilds(|what| counts.get(what).copied())
}

#[test]
fn a_fleet_that_returns_at_once_builds_each_view_again_only_a_few_times() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/blackout-short.toml")).unwrap();
    let report = sim::run(&scenario, 2, &AtomicU64::new(0));
    assert!(report.passed, "{report}");
    let rebuilds = rebuilds(|what| report.notes["counts"][what].as_u64());
    assert!(rebuilds <= 8 * 10, "{rebuilds}");
}

#[test]
fn backspaces_that_cross_a_colleagues_delete_build_no_view_again() {
    let thresholds = Thresholds { view_bytes: 0, ..Thresholds::USUAL };
    // The check of a stale edit tells characters apart by their values.
    let text = "0123456789ABCDEFGHIJKLMNOPQRSTUV".to_owned() + &"calm and clear. ".repeat(3998);
    let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 2], &text) });
    let (writer, colleague, silent) = (0, 1, 2);
    fleet.toggle_watch(writer, Fleet::LOG, true);
    fleet.settle();
    fleet.isolate(&[silent]);
    let now = fleet.read(writer, Fleet::LOG).unwrap();
    let cut = |at: usize| Splice { position: 100 + at, deleted: 14, inserted: "".into() };
    assert!(fleet.edit(writer, &now, (0..4000).map(cut).collect()));
    assert!(
        fleet.run_until(|fleet| fleet.counts().contains_key("view trimmed") && fleet.text(colleague).len() == 8000)
    );

    let stale = fleet.read(writer, Fleet::LOG).unwrap();
    fleet.splice(colleague, 10..30, "");
    assert!(fleet.run_until(|fleet| fleet.text(writer).len() == 7980));
    let before = rebuilds_in(&mut fleet);
    for position in (10..30).rev() {
        assert!(fleet.edit_from(writer, &stale, Splice { position, deleted: 1, inserted: "".into() }));
    }
    assert!(rebuilds_in(&mut fleet) <= before + 1);
    fleet.assert_promises_kept();
}

#[test]
fn documents_that_are_filled_one_after_another_keep_within_the_budget_and_leave_when_idle() {
    let names = Vec::from_iter((0..40).map(|number| format!("report-{number}")));
    let documents = names.iter().map(|name| (name.clone(), ".".to_owned())).collect();
    let mut fleet =
        Fleet::new(Plan { documents, memory_budget_bytes: 1 << 20, audit_chance: 0.0, ..Plan::new(&[0], "") });
    fleet.settle();
    let views = |fleet: &mut Fleet| fleet.inspect(0, |inspector| inspector.views()).unwrap();
    // In the first round each view is built, and in the second it only grows.
    for (round, lines) in [1, 8000].into_iter().enumerate() {
        for doc in &names {
            let text = "Wind 40 kn.\n".repeat(lines);
            let append = Request::Append { doc: doc.as_str().into(), id: round.to_string(), text };
            assert!(fleet.ask(0, &append).unwrap().is_ok());
            let text_bytes: u64 = views(&mut fleet).iter().map(|&(.., text)| text as u64).sum();
            assert!(text_bytes < 3 << 19, "{text_bytes}");
        }
    }
    fleet.run_for(Duration::from_secs(600));
    assert!(views(&mut fleet).is_empty());
}

#[test]
fn a_peer_that_stands_still_is_sent_nothing_again_and_is_not_fresh_until_it_is_told_so() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![50_000, 352], ..Plan::new(&[0, 1], "Day 1.") });
    let (shore, ship) = (0, 1);
    fleet.seat(shore, &[shore]);
    fleet.crowd(1, Crowding { kbit: 352, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.settle();
    let is_fresh = |fleet: &mut Fleet| fleet.inspect(ship, |inspector| inspector.is_fresh(Fleet::LOG)).unwrap();
    let feeds = |fleet: &mut Fleet| fleet.counts()["feed begun"];
    assert!(fleet.run_until(is_fresh));
    let before = feeds(&mut fleet);
    for _ in 0..3 {
        fleet.pause(ship);
        fleet.append(shore, " Calm.");
        fleet.run_for(Duration::from_secs(600));
        fleet.start(ship);
        assert!(!is_fresh(&mut fleet));
        fleet.run_to_the_moment(is_fresh);
        assert_eq!(fleet.text(ship), fleet.text(shore));
        fleet.run_for(Duration::from_secs(600));
    }
    assert_eq!(feeds(&mut fleet), before);
    fleet.assert_promises_kept();
}
