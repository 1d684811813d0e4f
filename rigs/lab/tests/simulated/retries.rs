//! An id that is known never takes effect again, and an edit that names a run takes effect only in that run.

use crate::damage::{MATE, MOMENT, SHIP, SHORE, at_sea, come_home, restart};
use crate::returns::noise;
use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, Rejection, Reply, Request, State};
use driftline_text::{Span, Splice};
use std::time::Duration;

const FUEL: &str = " Fuel drawn: 200 l.";

/// How a request is tied to the peer's present run.
#[derive(Clone, Copy, PartialEq)]
enum Tie {
    Run,
    Base,
    Bare,
}

impl Tie {
    fn entry(self, fleet: &mut Fleet, text: &str) -> Request {
        let run = fleet.inspect(SHIP, |it| it.run()).filter(|_| self == Tie::Run);
        let base = (self == Tie::Base).then(|| fleet.read(SHIP, Fleet::LOG).unwrap().revision);
        let patches = vec![Splice { position: "wind".len(), deleted: 0, inserted: text.into() }];
        Request::Edit { doc: Fleet::LOG.into(), id: "entry".into(), base, patches }.in_run(run)
    }

    fn not_saved(self) -> Rejection {
        if self == Tie::Base { Rejection::BaseTooOld } else { Rejection::RunEnded }
    }

    /// Retries `first` as our clients do, on a peer that does not know it.
    fn send_again(self, fleet: &mut Fleet, first: &Request, text: &str) -> Span {
        if self != Tie::Bare {
            assert_eq!(send(fleet, first), Err(self.not_saved()));
        }
        let again = self.entry(fleet, text);
        send(fleet, &again).unwrap()
    }
}

fn send(fleet: &mut Fleet, request: &Request) -> Result<Span, Rejection> {
    match fleet.ask(SHIP, request).unwrap()? {
        Reply::Saved { ids, .. } => Ok(ids),
        other => panic!("{other:?}"),
    }
}

fn losses(fleet: &mut Fleet) -> Vec<Lost> {
    fleet.losses(SHIP).into_iter().map(|loss| loss.what).collect()
}

#[test]
fn a_later_run_says_whether_an_edit_was_saved_and_never_applies_it() {
    for tie in [Tie::Run, Tie::Base] {
        let fleet = &mut at_sea("wind");
        let unsent = tie.entry(fleet, FUEL);
        fleet.crash(SHIP, Crash::Kill);
        fleet.start(SHIP);
        let ids = tie.send_again(fleet, &unsent, FUEL);
        restart(fleet, SHIP);
        assert_eq!(send(fleet, &unsent), Ok(ids));
        come_home(fleet, SHIP);
        assert_eq!((fleet.text(SHORE[0]), losses(fleet)), (format!("wind{FUEL}"), vec![]));
    }
}

#[test]
fn an_old_or_empty_disk_is_in_doubt_of_an_earlier_run_and_sure_of_its_own() {
    for (tie, is_empty) in [(Tie::Run, false), (Tie::Run, true), (Tie::Base, false), (Tie::Base, true)] {
        let fleet = &mut at_sea("wind");
        let backup = if is_empty { Backup::default() } else { fleet.backup(SHIP) };
        let first = tie.entry(fleet, FUEL);
        send(fleet, &first).unwrap();
        come_home(fleet, SHIP);
        fleet.isolate(&[SHIP]);
        fleet.restore_copy(SHIP, &backup);
        fleet.start(SHIP);
        let in_doubt = |otherwise| Err(Rejection::InDoubt(Box::new(otherwise)));
        assert_eq!(send(fleet, &first), if is_empty { Err(Rejection::Joining) } else { in_doubt(tie.not_saved()) });
        come_home(fleet, SHIP);
        assert_eq!(send(fleet, &first), in_doubt(tie.not_saved()));

        let recall = Request::Recall { doc: Fleet::LOG.into(), id: "entry".into() };
        assert_eq!(send(fleet, &recall), in_doubt(Rejection::NoSuchEdit));
        let run = fleet.inspect(SHIP, |it| it.run());
        assert_eq!(send(fleet, &recall.in_run(run)), Err(Rejection::NoSuchEdit));
        assert_eq!((fleet.text(SHIP), losses(fleet)), (format!("wind{FUEL}"), vec![]));
    }
}

/// The same disk is left by a crash before the edit came, and then the edit must be taken.
#[test]
fn an_edit_that_is_sent_again_after_a_traceless_rollback_is_reported_when_its_first_try_is_back() {
    for tie in [Tie::Run, Tie::Base, Tie::Bare] {
        let fleet = &mut at_sea("wind");
        let (backup, first) = (fleet.backup(SHIP), tie.entry(fleet, FUEL));
        let first_ids = send(fleet, &first).unwrap();
        come_home(fleet, SHIP);
        fleet.isolate(&[SHIP]);
        fleet.restore(SHIP, &backup);
        fleet.start(SHIP);
        let ids = tie.send_again(fleet, &first, FUEL);
        restart(fleet, SHIP);
        come_home(fleet, SHIP);
        let loss = if tie == Tie::Bare { Lost::Doubled([ids, first_ids]) } else { Lost::MaybeDoubled(ids) };
        assert_eq!((fleet.text(SHORE[0]), losses(fleet)), (format!("wind{FUEL}{FUEL}"), vec![loss]));
    }
}

/// Only the backup has the first try. The disk is as it was just before, which a torn or damaged last commit also leaves.
fn bring_back_an_unanswered_edit(tie: Tie, text: &str) -> (Fleet, [Span; 2]) {
    let mut fleet = at_sea("wind");
    fleet.isolate(&[SHIP]);
    let (before, first) = (fleet.backup(SHIP), tie.entry(&mut fleet, text));
    let first_ids = send(&mut fleet, &first).unwrap();
    let backup = fleet.backup(SHIP);
    fleet.restore(SHIP, &before);
    come_home(&mut fleet, SHIP);
    let ids = tie.send_again(&mut fleet, &first, text);
    fleet.settle();
    fleet.restore_copy(SHIP, &backup);
    come_home(&mut fleet, SHIP);
    (fleet, [first_ids, ids])
}

#[test]
fn a_backup_that_brings_back_an_unanswered_edit_reports_both_copies_and_deletes_neither() {
    for (tie, text) in [Tie::Run, Tie::Base, Tie::Bare].into_iter().flat_map(|tie| [(tie, FUEL), (tie, "!")]) {
        let (mut fleet, both) = bring_back_an_unanswered_edit(tie, text);
        assert_eq!(fleet.text(SHORE[0]), format!("wind{text}{text}"));
        assert_eq!(losses(&mut fleet), [Lost::Doubled(both)]);
    }
}

#[test]
#[should_panic(expected = "it stands twice")]
fn known_issue_a_backup_brings_back_an_edit_that_was_sent_again() {
    let (mut fleet, _) = bring_back_an_unanswered_edit(Tie::Run, FUEL);
    assert_eq!(fleet.text(SHORE[0]).matches(FUEL).count(), 1, "it stands twice");
}

#[test]
fn the_retry_of_a_lost_edit_is_refused_until_a_shipmate_brings_it_back() {
    for tie in [Tie::Run, Tie::Base, Tie::Bare] {
        let fleet = &mut at_sea("wind");
        let first = tie.entry(fleet, FUEL);
        let ids = send(fleet, &first).unwrap();
        fleet.run_for(MOMENT);
        fleet.stop(MATE);
        fleet.flip_a_bit(SHIP, FUEL);
        fleet.start(SHIP);
        assert_eq!(send(fleet, &first), Err(Rejection::Damaged));
        come_home(fleet, SHIP);
        assert_eq!((send(fleet, &first), fleet.text(SHIP)), (Err(Rejection::EditLost), "wind".into()));
        assert!(losses(fleet).contains(&Lost::Edit { id: "entry".into(), ids }));
        come_home(fleet, MATE);
        assert_eq!((send(fleet, &first), fleet.text(SHIP)), (Ok(ids), format!("wind{FUEL}")));
    }
}

/// The mate has carried its edit. The log comes first, and the ship reads on in the ledger while the rest is on its way.
#[test]
fn a_sound_ship_that_comes_home_document_by_document_is_in_no_doubt() {
    let fleet = &mut at_sea("wind.");
    let first = Tie::Run.entry(fleet, FUEL);
    send(fleet, &first).unwrap();
    fleet.run_for(MOMENT);
    fleet.stop(SHIP);
    fleet.agree(SHORE[0], Order::Remove(vec![SHIP, MATE]));
    fleet.delete(SHORE[0], ".");
    fleet.settle();
    come_home(fleet, MATE);
    fleet.create(SHORE[0], "soundings");
    let soundings = fleet.read(SHORE[0], "soundings").unwrap();
    fleet.append_to(SHORE[0], &soundings, &noise(1, 2_000_000));
    // By then the edit has gone from the journals into the bases.
    fleet.run_for(Duration::from_secs(3 * 3600));

    fleet.stop(MATE);
    fleet.start(SHIP);
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    for _ in 0..20 {
        fleet.run_for(MOMENT);
        fleet.agree(SHORE[0], Order::SetVoters(SHORE.to_vec()));
    }
    fleet.settle();
    let recall = Request::Recall { doc: Fleet::LOG.into(), id: "never sent".into() };
    assert_eq!((send(fleet, &recall), fleet.text(SHIP)), (Err(Rejection::NoSuchEdit), format!("wind{FUEL}")));
}

#[test]
fn a_refusal_on_an_old_disk_does_not_deny_that_an_earlier_try_was_saved() {
    let (mut fleet, [_, ship]) = Fleet::with_text([0, 1], "wind");
    let backup = fleet.backup(ship);
    fleet.isolate(&[ship]);
    let patches = vec![Splice { position: 9, deleted: 0, inserted: FUEL.into() }];
    let refusals = [
        (Request::Append { doc: "fuel".into(), id: "1".into(), text: FUEL.into() }, Rejection::NoSuchDocument),
        (Request::Recall { doc: "fuel".into(), id: "1".into() }, Rejection::NoSuchDocument),
        (Request::Edit { doc: Fleet::LOG.into(), id: "2".into(), base: None, patches }, Rejection::OutOfRange),
    ];
    for (request, why) in &refusals {
        assert_eq!(fleet.ask(ship, request), Some(Err(why.clone())));
    }
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    for (request, why) in refusals {
        assert_eq!(fleet.ask(ship, &request), Some(Err(Rejection::InDoubt(why.into()))));
    }
}

/// The seal has no receipt, and a retired peer holds no further checkpoint. So only the give-up says where it went.
#[test]
fn a_disk_is_not_in_doubt_because_its_last_seal_went_with_a_document_that_was_given_up() {
    let fleet = &mut at_sea("wind 40 kn");
    fleet.run_for(Duration::from_secs(600));
    let unsent = Tie::Run.entry(fleet, FUEL);
    fleet.splice(SHIP, 5..7, "55");
    fleet.run_for(Duration::from_secs(60));
    fleet.isolate(&[SHIP]);
    fleet.connect(&[SHORE[0], SHORE[1], SHORE[2], MATE]);
    fleet.run_for(Duration::from_secs(600));
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.agree(SHORE[0], Order::Revoke(vec![SHIP]));
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.state(SHIP) == Some(State::Revoked)));
    assert!(losses(fleet).contains(&Lost::GivenUp("wind 55 kn".into())));
    restart(fleet, SHIP);
    fleet.run_for(MOMENT);
    let answer = send(fleet, &unsent);
    assert!(matches!(&answer, Err(refusal) if !matches!(refusal, Rejection::InDoubt(_))), "{answer:?}");
}
