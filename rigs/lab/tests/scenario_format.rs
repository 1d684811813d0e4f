//! The scenario format means what `scenarios/README.md` says.

use driftline_lab::load::{Keystroke, Load, Typist};
use driftline_lab::paths::Paths;
use driftline_lab::scenario::{START, Scenario};
use driftline_lab::timeline::{Action, Timeline};
use driftline_protocol::time::Time;
use std::collections::BTreeSet;
use std::time::Duration;

const THREE_SHIPS: &str = "[[sites]]\nname = 'ship'\ncount = 3\npeers = 2\n";

fn scenario(top: &str, tables: &str) -> Scenario {
    Scenario::parse(&format!("{top}\n{THREE_SHIPS}{tables}")).unwrap()
}

fn at(seconds: u64) -> Time {
    START + Duration::from_secs(seconds)
}

#[test]
fn every_scenario_of_the_project_is_valid() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let files = folder.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some_and(|e| e == "toml"));
    let timelines: Vec<_> = files.map(|path| Timeline::new(&Scenario::read(&path).unwrap())).collect();
    assert!(timelines.len() >= 9);
}

#[test]
fn slips_are_errors() {
    for (top, complaint) in [
        ("durration = '1m'", "unknown field"),
        ("duration = '5'", "not a time"),
        ("events = [{ do = 'kill', rate = 3 }]", "does not take `rate`"),
        ("events = [{ do = 'burst' }]", "needs `for`"),
        ("events = [{ do = 'kill', who = ['ship.1-3'] }]", "not there"),
        ("expect = { speed = { max = 1 } }", "not a figure"),
    ] {
        let error = format!("{:#}", Scenario::parse(&format!("{top}\n{THREE_SHIPS}")).unwrap_err());
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn overlapping_faults_hold_until_all_end_and_timed_ones_end_with_the_load() {
    let events = "events = [{ at = '10s', do = 'outage', who = ['ship.0'], for = '20s' },
                            { at = '20s', do = 'outage', who = ['ship.0.1'], for = '1h' }]";
    let cues: Vec<_> = Timeline::new(&scenario(events, "")).cues.into_iter().map(|cue| (cue.at, cue.action)).collect();
    assert_eq!(cues, [(at(10), Action::Link { site: 0, up: false }), (at(60), Action::Link { site: 0, up: true })]);
}

#[test]
fn a_path_is_any_chain_of_running_members() {
    let events = "events = [{ do = 'partition', who = ['ship.0'], from = ['ship.2'], one_way = true },
                            { at = '10s', do = 'pause', who = ['ship.1'], for = '20s' },
                            { at = '40s', do = 'remove', who = ['ship.2.0'], for = '5s' }]";
    let paths = Paths::new(&Timeline::new(&scenario(events, "")));
    assert_eq!(paths.time_with_path(0, 4, at(5)..at(50)), Duration::from_secs(20));
    assert_eq!(paths.next_path(0, 4, at(12)), Some(at(30)));
    assert!(paths.is_calm(at(40), Duration::from_secs(10)) && !paths.is_calm(at(39), Duration::from_secs(10)));
}

#[test]
fn a_window_is_up_for_its_share_of_the_time() {
    let paths = Paths::new(&Timeline::new(&scenario("duration = '10d'", "[[sites]]\nname='pole'\nwindow=['4h','1d']")));
    assert_eq!(paths.time_with_path(0, 6, at(0)..at(864_000)).as_secs_f64().round(), 40.0 * 3600.0);
}

#[test]
fn the_load_keeps_its_rate_and_its_cap() {
    let scenario = scenario("duration = '1h'", "[load]\nrate = 100\nskew = 3");
    let load = Load::new(&scenario, &Timeline::new(&scenario));
    let rate = |docs: &[usize]| load.runs.iter().filter(|run| docs.contains(&run.doc)).count() as f64 * 20.0 / 3600.0;
    assert!((rate(&[0]) - 40.0).abs() < 2.0 && (rate(&Vec::from_iter(0..10)) - 100.0).abs() < 3.0);
}

#[test]
fn unique_characters_are_never_written_twice() {
    let scenario = scenario("", "[documents]\ncount = 1\n[load]\nalphabet = 'unique'\ngrow = 9");
    let load = Load::new(&scenario, &Timeline::new(&scenario));
    let mut written = load.initial_text(0);
    for mut typist in load.runs.iter().map(|run| Typist::new(&load, run, 3)) {
        while let Some(keystroke) = typist.next(&load) {
            match keystroke {
                Keystroke::Patch(splice) => written += &splice.inserted,
                Keystroke::Append(text) => written += &text,
            }
        }
    }
    assert!(written.chars().count() > 10_500);
    assert_eq!(written.chars().collect::<BTreeSet<_>>().len(), written.chars().count());
}

#[test]
fn of_overlapping_link_events_the_latest_wins_and_the_peers_are_told_something_else() {
    let events = "events = [{ at = '10s', do = 'link', who = ['ship.0'], up_kbit = 22, down_kbit = 88, for = '30s' },
                            { at = '20s', do = 'link', who = ['ship.0'], up_kbit = 5, rtt = '1s', for = '10s' }]";
    let timeline = Timeline::new(&scenario(events, "told_kbit = 0\nqueue = '30s'"));
    let links = Vec::from_iter(timeline.links(0).map(|(_, link)| (link.up_kbit, link.down_kbit, link.rtt.as_millis())));
    assert_eq!(links, [(352, 352, 700), (22, 88, 700), (5, 88, 1000), (22, 88, 700), (352, 352, 700)]);
    assert_eq!(timeline.layout.group_of(0).configured_kbit(), [0, 0]);
}
