//! The checker can fail: each way of breaking a promise is written into the evidence of a sound run, and is found.

use crate::damage;
use driftline_lab::check::{Ask, Assurance, Digest, FleetRecord, LastLook, Record};
use driftline_lab::fleet::Fleet;
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, Observation, Outcome, Reach, Rejection};
use driftline_protocol::change::{Change, Index};
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_protocol::time::Time;
use driftline_text::{Edit, Id, StreamId, Version};

const BASE: usize = 0;
const SHIP: usize = 3;

struct Case<'a> {
    fleet_record: &'a FleetRecord,
    records: &'a mut [Record],
    looks: Vec<&'a mut LastLook>,
}

impl Case<'_> {
    fn show_everywhere(&mut self, text: &str) {
        self.looks.iter_mut().for_each(|look| look.documents.get_mut(Fleet::LOG).unwrap().text = Digest::of(text));
    }

    /// The base issues a new change, which puts `text` at the start.
    fn issue(&mut self, text: &str) -> Change {
        let insert =
            Edit::Insert { id: Id { stream: StreamId(7), counter: 0 }, anchor: None, clock: 999, text: text.into() };
        let change = Change { basis: Index(1), edits: [insert].into() };
        self.observe(Observation::Issued {
            doc: Fleet::LOG.into(),
            change: change.clone(),
            stranded: false,
            read: Index(0),
            settled: Index(1),
            footings: vec![None],
        });
        change
    }

    fn ask(&mut self, text: &str) -> u64 {
        self.records[BASE].ask(Ask {
            doc: Fleet::LOG.into(),
            inserted: text.into(),
            deleted: 0,
            replaced: String::new(),
            has_base: false,
        })
    }

    fn observe(&mut self, observation: Observation) {
        self.records[BASE].observe(self.fleet_record, Time::default(), &observation);
    }
}

/// The failures in a run that ends with "wind! kn" after a ship's return, once its evidence is tampered with.
fn failures(tamper: impl FnOnce(&mut Case)) -> String {
    let (mut fleet, _) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, "40", "!");
    fleet.delete(BASE, " 40");
    fleet.agree(BASE, Order::Remove(vec![SHIP]));
    fleet.settle();
    let report = fleet.judge_after(|fleet_record, records, looks| {
        looks.iter_mut().flatten().for_each(|look| look.reports.sort_by_key(|report| report.doc != Fleet::LOG));
        tamper(&mut Case { fleet_record, records, looks: looks.iter_mut().flatten().collect() });
    });
    report.failures.join("\n")
}

#[track_caller]
fn finds(complaint: &str, tamper: impl FnOnce(&mut Case)) {
    let failures = failures(tamper);
    assert!(failures.contains(complaint), "{complaint:?} is not in {failures:?}");
}

#[test]
fn the_run_itself_is_sound() {
    assert_eq!(failures(|case| case.show_everywhere("wind! kn")), "");
}

#[test]
fn text_must_be_right_and_not_merely_equal() {
    for wrong in ["wind kn", "wind!! kn", "wind !kn", "wind 40! kn"] {
        finds("for \"wind! kn\"", |case| case.show_everywhere(wrong));
    }
    finds("lacks the document", |case| case.looks[1].documents.clear());
}

#[test]
fn a_saved_edit_must_be_what_was_asked_and_reach_everyone() {
    let save = |case: &mut Case, asked, issued| {
        let (number, change) = (case.ask(asked), case.issue(issued));
        case.records[BASE].saved(Time::default(), number, change.span());
    };
    finds("lost: at the end peer-1 lacks", |case| save(case, "x", "x"));
    finds("was asked for", |case| save(case, "x", "y"));
    finds("rejected the valid edit", |case| {
        let number = case.ask("x");
        case.records[BASE].rejected(Time::default(), number, &Rejection::OutOfRange);
    });
}

#[test]
fn an_edit_that_no_client_is_waiting_for_is_invented() {
    let spread = |case: &mut Case| {
        let ids = case.issue("x").span();
        case.looks.iter_mut().for_each(|look| look.have.insert(ids));
        case.show_everywhere("xwind! kn");
    };
    finds("doubled or invented", spread);
    let after_a_crash = failures(|case| {
        case.ask("x");
        spread(case);
    });
    assert_eq!(after_a_crash, "");
}

#[test]
fn markers_go_neither_early_nor_never() {
    let (checkpoint, epoch) = (Index(1000), 1);
    finds("before peer-0 has it", |case| {
        let cut = case.looks[BASE].have.clone().into();
        case.observe(Observation::MayDiscard { checkpoint, cut, epoch });
    });
    finds("without leave", |case| case.observe(Observation::Discarded { doc: Fleet::LOG.into(), checkpoint }));
    finds("behind an earlier one", |case| {
        case.observe(Observation::Acknowledged { checkpoint, cut: Version::default().into() })
    });
    finds("still has 1 markers", |case| case.looks[2].markers = 1);
}

#[test]
fn reach_says_no_more_than_is_so() {
    // The ship saves its edit at 30 s, and is cut off for minutes.
    let assure = |case: &mut Case, seconds: u64, reach| {
        let (at, ids) = (Time { micros: seconds * 1_000_000 }, case.looks[SHIP].reports[0].ids);
        case.records[SHIP].assure(Assurance { at, ids, reach, epoch: 1 });
    };
    finds("has reached another site, and no disk there", |case| assure(case, 100, Reach::AnotherSite));
    finds("has reached everyone, and peer-0 has never had it", |case| assure(case, 100, Reach::Everyone));
    assert_eq!(failures(|case| assure(case, 10_000, Reach::Everyone)), "");
}

#[test]
fn a_removal_is_asked_for_and_announced() {
    finds("does not announce the removal of peer-3", |case| case.looks[1].removals.clear());
    finds("peer-2 was removed, and nobody had asked", |case| case.looks[1].removals.push("peer-2".into()));
}

#[test]
fn each_edit_that_the_fleet_lacked_has_one_true_report() {
    finds("has no report", |case| case.looks[SHIP].reports.clear());
    finds("to no client", |case| case.looks[SHIP].told = Version::default());
    finds("twice", |case| case.looks[SHIP].reports.extend_from_within(..));
    finds("with the wrong text", |case| case.looks[SHIP].reports[0].text.clear());
    finds("under the wrong id", |case| case.looks[SHIP].reports[0].id.clear());
    finds("had deleted its anchor", |case| case.looks[SHIP].reports[0].outcome = Outcome::Exact);
    finds("made no such edit", |case| case.looks[BASE].reports = case.looks[SHIP].reports.clone());
    finds("never revoked", |case| case.looks[SHIP].reports[0].outcome = Outcome::Refused);
}

#[test]
fn a_write_off_with_no_cause_is_found() {
    let write_off =
        Observation::WrittenOff { checkpoint: Index(999), cut: Default::default(), docs: Default::default() };
    assert!(failures(|case| case.observe(write_off)).contains("though no disk was lost"));
}

/// A mate brings the edit back after the first blow, and has lost its own disk by the second.
#[test]
fn an_edit_that_was_once_spoilt_must_be_handed_back_if_it_can_be_read_when_its_document_loses_its_name() {
    let failures = |hands_it_back: bool| {
        let mut fleet = damage::at_sea("Day 1.\n");
        fleet.append(damage::SHIP, "Man overboard.\n");
        fleet.settle();
        fleet.flip_a_bit(damage::SHIP, "Man overboard");
        fleet.start(damage::SHIP);
        fleet.settle();
        fleet.restore(damage::MATE, &Backup::default());
        fleet.stop(damage::SHIP);
        assert!(fleet.damage(damage::SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Metadata.slot(0))]));
        fleet.peers().for_each(|peer| fleet.start(peer));
        let report = fleet.judge_after(|_, _, looks| {
            let losses = &mut looks[damage::SHIP].as_mut().unwrap().losses;
            losses.retain(|loss| hands_it_back || !matches!(loss.what, Lost::Text(_)));
        });
        report.failures.join("\n")
    };
    assert_eq!(failures(true), "");
    assert!(failures(false).contains("did not hand it back"));
}
