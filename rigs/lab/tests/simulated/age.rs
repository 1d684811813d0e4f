//! Years of starts cost a few bytes each, once: in memory, on disk and on links.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_lab::report::Report;
use driftline_lab::scenario::{Past, Scenario};
use driftline_lab::sim;
use driftline_protocol::api::Outcome;
use driftline_protocol::change::Index;
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::{Splice, StreamId, Version};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

const SHORE: usize = 0;
const LAPTOP: usize = 1;
const SHIP: usize = 2;

fn fleet_after(starts: usize, thresholds: Thresholds) -> Fleet {
    let past = Past { starts, ..Past::default() };
    let mut fleet = Fleet::new(Plan { past, thresholds, audit_chance: 0.0, ..Plan::new(&[0, 0, 3], "Day 1.") });
    fleet.seat(SHORE, &[SHORE]);
    fleet
}

/// Each leaves an id and no text. A checkpoint follows every `together` of them.
fn start_and_write(fleet: &mut Fleet, starts: usize, together: usize) {
    for start in 1..=starts {
        fleet.crash(LAPTOP, Crash::Kill);
        fleet.start(LAPTOP);
        let now = fleet.read(LAPTOP, Fleet::LOG).unwrap();
        assert!(fleet.edit_from(LAPTOP, &now, Splice { position: 0, deleted: 0, inserted: "".into() }));
        if start % together == 0 {
            fleet.run_for(Duration::from_secs(60));
        }
    }
    fleet.settle();
}

fn count(fleet: &mut Fleet, name: &str) -> u64 {
    fleet.counts().get(name).copied().unwrap_or(0)
}

#[test]
fn a_fleet_that_is_founded_old_weighs_what_one_does_that_has_aged() {
    const STARTS: usize = 3000;
    let weigh = |mut fleet: Fleet| {
        fleet.stop(SHIP);
        fleet.start(SHIP);
        fleet.append(SHORE, " Day 2.");
        fleet.settle();
        let (streams, disk) = fleet.inspect(SHIP, |it| (it.have().stream_count(), it.health().disk_bytes)).unwrap();
        let weight = [streams, fleet.heap_bytes(SHIP), disk as usize];
        fleet.assert_promises_kept();
        weight
    };
    let mut aged = fleet_after(0, Thresholds::USUAL);
    start_and_write(&mut aged, STARTS, 50);
    let [young, founded, aged] =
        [fleet_after(0, Thresholds::USUAL), fleet_after(STARTS, Thresholds::USUAL), aged].map(weigh);
    let [founded, aged] = [founded, aged].map(|old| [0, 1, 2].map(|at| (old[at] - young[at]) as f64 / STARTS as f64));
    println!("for each start, founded old: {founded:?}; aged: {aged:?}");
    assert!((founded[0] - aged[0]).abs() < 0.01, "they differ in streams");
    assert!(founded[1].max(aged[1]) < 40.0 && founded[2].max(aged[2]) < 25.0, "{founded:?}, {aged:?}");
}

const THREE_YEARS_IN_SHORT: &str = r#"
duration = "3m"
events = [
  { at = "10s", do = "outage", who = ["ship.0"], for = "100s" },
  { at = "20s", do = "remove", who = ["ship.0"] },
  { at = "40s", do = "kill", who = ["ship.1"], for = "15s" },
  { at = "60s", do = "join", who = ["ship.2"] },
  { at = "110s", do = "return", who = ["ship.0"] },
]
sites = [
  { name = "base", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" },
  { name = "ship", count = 3, peers = 2 },
]
load = { rate = 30 }
"#;

#[test]
fn three_years_cost_a_few_megabytes_and_no_time_or_traffic() {
    let run = |past: &str| -> Report {
        let report =
            sim::run(&Scenario::parse(&format!("{THREE_YEARS_IN_SHORT}{past}")).unwrap(), 1, &AtomicU64::new(0));
        assert!(report.passed, "{report}");
        report
    };
    let (young, old) = (run(""), run("past = { days = 1095, starts = 200000, returns = 30, retired = 10 }"));
    println!("{young}\n{old}");
    let (young, old) = (young.figures, old.figures);
    assert!(old.peak_memory.unwrap() < young.peak_memory.unwrap() + (6 << 20));
    assert!(old.delay_p99.unwrap() < 1.3 * young.delay_p99.unwrap());
    assert!(old.bytes_per_edit.unwrap() < 1.3 * young.bytes_per_edit.unwrap());
}

#[test]
fn a_new_link_in_an_old_fleet_fetches_nothing() {
    let mut fleet = fleet_after(20_000, Thresholds::USUAL);
    fleet.append(SHIP, " Ice.");
    fleet.settle();
    fleet.stop(SHIP);
    fleet.append(SHORE, " Day 2.");
    fleet.run_for(Duration::from_secs(120));
    fleet.start(SHIP);
    fleet.settle();
    assert!(count(&mut fleet, "old streams found") > 0);
    assert_eq!(count(&mut fleet, "old streams lacked"), 0);
    fleet.assert_promises_kept();
}

#[test]
fn a_newcomer_fetches_the_past_from_its_shipmate_if_that_runs() {
    let join = |has_a_shipmate: bool| {
        let (past, newcomer) = (Past { starts: 100_000, ..Past::default() }, 3);
        let mut fleet = Fleet::new(Plan { past, founders: 3, audit_chance: 0.0, ..Plan::new(&[0, 0, 3, 3], "Day 1.") });
        fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
        fleet.settle();
        if !has_a_shipmate {
            fleet.stop(SHIP);
        }
        fleet.join_by_ticket(newcomer, SHORE);
        let seconds = (1..600).find(|_| {
            fleet.run_for(Duration::from_secs(1));
            fleet.read(newcomer, Fleet::LOG).is_some()
        });
        let seen = (seconds.unwrap(), count(&mut fleet, "newcomer moved to a shipmate"));
        fleet.assert_promises_kept();
        seen
    };
    let [(beside, moves), (alone, no_moves)] = [true, false].map(join);
    assert!(moves == 1 && no_moves == 0 && 2 * beside < alone, "{beside} s beside it, and {alone} s alone");
}

/// Beside a shipmate the ledger comes as one message, and from another site in chunks.
#[test]
fn a_newcomer_joins_though_the_ledger_is_over_16_mib() {
    for site in [0, 3] {
        let (past, newcomer) = (Past { starts: 30_000, returns: 1300, ..Past::default() }, 1);
        let plan = Plan { past, founders: 1, audit_chance: 0.0, ..Plan::new(&[0, site], "Day 1.") };
        let mut fleet = Fleet::new(Plan { site_kbit: vec![30_000], ..plan });
        let bytes = fleet.inspect(SHORE, |it| it.ledger().unwrap().update_since(Index(0)).rest.len()).unwrap();
        assert!(bytes > 17 << 20, "the ledger has only {bytes} bytes");
        fleet.join_by_ticket(newcomer, SHORE);
        let has_joined = (0..120).any(|_| {
            fleet.run_for(Duration::from_secs(1));
            assert_eq!(count(&mut fleet, "garbage on a link"), 0);
            fleet.read(newcomer, Fleet::LOG).is_some()
        });
        assert!(has_joined, "at site {site}");
    }
}

#[test]
fn a_peer_whose_archive_is_lost_fetches_it_again_and_keeps_its_edits() {
    let mut fleet = fleet_after(20_000, Thresholds::USUAL);
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, " Ice.");
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::BothCopies(Kind::Archive.slot(2))]));
    fleet.heal();
    fleet.start(SHIP);
    fleet.settle();
    assert!(count(&mut fleet, "old streams fetched") > 0);
    assert_eq!([SHORE, SHIP].map(|peer| fleet.text(peer)), ["Day 1. Ice."; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn a_stream_ends_once_its_group_is_old() {
    let mut fleet = fleet_after(0, Thresholds { group_streams: 4, ..Thresholds::USUAL });
    let streams_after = |fleet: &mut Fleet, starts| {
        start_and_write(fleet, starts, 4);
        fleet.append(SHORE, " Calm.");
        let is_written_ashore = |stream: &StreamId| stream.author() == SHORE as u16 && stream.group() > 0;
        fleet.inspect(SHORE, |it| it.have().streams().filter(is_written_ashore).count()).unwrap()
    };
    assert_eq!([0, 4, 20].map(|starts| streams_after(&mut fleet, starts)), [1, 1, 2]);
    fleet.assert_promises_kept();
}

/// A removal's epoch lists only the recent groups of what the fleet held.
#[test]
fn a_removal_in_an_old_fleet_reports_what_the_fleet_lacked_and_nothing_older() {
    let mut fleet = fleet_after(0, Thresholds { group_streams: 4, ..Thresholds::USUAL });
    fleet.append(SHIP, " Old.");
    start_and_write(&mut fleet, 40, 4);
    fleet.append(SHIP, " Held.");
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, " Lacked.");
    fleet.agree(SHORE, Order::Remove(vec![SHIP]));
    start_and_write(&mut fleet, 40, 4);
    fleet.heal();
    fleet.settle();
    let reports = Vec::from_iter(fleet.reports(SHIP).into_iter().map(|report| (report.text, report.outcome)));
    assert_eq!(reports, [(" Lacked.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_laptop_that_never_runs_for_long_still_compacts() {
    let mut fleet = fleet_after(0, Thresholds::USUAL);
    let passage = "Ice. ".repeat(2000);
    fleet.append(SHORE, &passage);
    fleet.delete(SHORE, &passage);
    for _ in 0..60 {
        fleet.stop(LAPTOP);
        fleet.start(LAPTOP);
        fleet.append(SHORE, ".");
        fleet.run_for(Duration::from_secs(5));
    }
    assert_eq!(fleet.inspect(LAPTOP, |it| it.health().markers), Some(0));
    fleet.assert_promises_kept();
}

#[test]
fn a_long_journal_that_no_checkpoint_covers_is_not_read_again_and_again() {
    let mut fleet = fleet_after(0, Thresholds { journal_bytes: 0, ..Thresholds::USUAL });
    fleet.agree(SHORE, Order::Remove(vec![LAPTOP]));
    fleet.settle();
    fleet.isolate(&[SHIP]);
    let before = count(&mut fleet, "compacted in vain");
    for _ in 0..20 {
        fleet.append(SHIP, " Pack ice to the south.");
        fleet.run_for(Duration::from_secs(100));
    }
    // Once for the document, and once for its seals.
    assert_eq!(count(&mut fleet, "compacted in vain") - before, 2);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn the_quick_forms_of_aged_and_no_checkpoints_pass() {
    for text in [
        include_str!("../../../../scenarios/aged-quick.toml"),
        include_str!("../../../../scenarios/no-checkpoints-quick.toml"),
    ] {
        let report = sim::run(&Scenario::parse(text).unwrap(), 1, &AtomicU64::new(0));
        assert!(report.passed, "{report}");
    }
}

#[test]
fn only_many_seals_get_a_stream_of_their_own() {
    let mut fleet = fleet_after(0, Thresholds { subscription_holes: 20, ..Thresholds::USUAL });
    fleet.isolate(&[SHIP]);
    fleet.run_for(Duration::from_secs(3600));
    let streams_after = |edits| {
        for _ in 0..edits {
            fleet.splice(SHIP, 0..0, "Pack ice.\n");
            fleet.run_for(Duration::from_secs(5));
        }
        fleet.inspect(SHIP, |it| it.have().streams().filter(|it| it.author() == SHIP as u16).count()).unwrap()
    };
    assert_eq!([5, 20, 20].map(streams_after), [1, 2, 2]);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn many_held_seals_leave_one_gap_in_their_text() {
    let mut fleet = fleet_after(0, Thresholds { subscription_holes: 20, ..Thresholds::USUAL });
    fleet.append(SHORE, &String::from_iter((0..45).map(|number| format!("\nTank <{number}> holds fuel for a week."))));
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.run_for(Duration::from_secs(3600));
    for number in 0..45 {
        fleet.insert_after(SHIP, &format!("<{number}> holds"), " arctic");
        fleet.run_for(Duration::from_secs(5));
    }
    let before = count(&mut fleet, "seal published");
    fleet.heal();
    fleet.settle();
    assert_eq!(count(&mut fleet, "seal published") - before, 45);
    fleet.append(SHIP, " Noted.");
    fleet.settle();
    // They are released together, so they need no stream of their own.
    let ids = fleet.inspect(SHIP, |it| it.peek_ids(Fleet::LOG).unwrap()).unwrap();
    let gaps = Version::from_iter(ids.into_iter().filter(|it| it.start.stream.author() == SHIP as u16)).holes();
    assert_eq!(gaps, 1);
    fleet.assert_promises_kept();
}

#[test]
#[should_panic(expected = "bytes for each start")]
fn known_issue_starts_that_have_left_no_text_take_no_memory() {
    const STARTS: usize = 100_000;
    let [young, old] = [0, STARTS].map(|starts| fleet_after(starts, Thresholds::USUAL).heap_bytes(SHIP));
    assert!(old < young + STARTS, "{} bytes for each start", (old - young) / STARTS);
}

#[test]
#[should_panic(expected = "it waits for the past")]
fn known_issue_the_first_peer_at_a_site_reads_nothing_until_it_has_the_past() {
    let reads_soon = |starts| {
        let (past, newcomer) = (Past { starts, ..Past::default() }, 2);
        let mut fleet = Fleet::new(Plan { past, founders: 2, audit_chance: 0.0, ..Plan::new(&[0, 0, 3], "Day 1.") });
        fleet.seat(SHORE, &[SHORE]);
        fleet.join_by_ticket(newcomer, SHORE);
        fleet.run_for(Duration::from_secs(15));
        fleet.read(newcomer, Fleet::LOG).is_some()
    };
    assert!(reads_soon(0));
    assert!(reads_soon(100_000), "it waits for the past");
}

#[test]
fn a_base_is_not_read_again_once_its_edits_are_stable_and_compacted() {
    let mut fleet = fleet_after(0, Thresholds::USUAL);
    fleet.delete(SHORE, "1");
    fleet.settle();
    for _ in 0..5 {
        // A view that goes idle brings a review.
        fleet.text(LAPTOP);
        fleet.run_for(Duration::from_secs(600));
    }
    assert_eq!((fleet.markers(LAPTOP), count(&mut fleet, "compacted in vain")), (0, 0));
}
