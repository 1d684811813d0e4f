//! A disk that was lost or put back does not pass for current, and a retry on it takes effect once.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, Rejection, Reply, Request};
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const A_MINUTE: Duration = Duration::from_secs(60);

/// None if it does not answer.
fn reading(fleet: &mut Fleet, peer: usize) -> Option<(String, bool)> {
    fleet.read(peer, Fleet::LOG).map(|reading| (reading.text, reading.confirmed))
}

/// Three voters ashore, and then two shipmates.
fn shore_and_ship() -> (Fleet, [usize; 5]) {
    let (mut fleet, peers) = Fleet::with_text([0, 1, 2, 3, 3], "wind");
    fleet.agree(peers[0], Order::SetVoters(peers[..3].to_vec()));
    fleet.settle();
    (fleet, peers)
}

#[test]
fn an_old_disk_and_a_stale_shipmate_do_not_confirm_each_other() {
    for is_copy in [false, true] {
        let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
        let backup = fleet.backup(ship);
        fleet.stop(mate);
        fleet.append(base, " 40 kn");
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        if is_copy {
            fleet.restore_copy(ship, &backup)
        } else {
            fleet.restore(ship, &backup)
        }
        [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(10 * A_MINUTE);
        for peer in [ship, mate] {
            assert_eq!(reading(&mut fleet, peer), Some(("wind".into(), false)));
        }
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_disk_that_is_rolled_back_without_a_trace_is_not_confirmed_by_a_stale_shipmate_that_runs() {
    let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
    let backup = fleet.backup(ship);
    fleet.isolate(&[mate]);
    fleet.append(base, " 40 kn");
    fleet.run_to_the_moment(|fleet| fleet.text(ship) == "wind 40 kn");
    fleet.restore(ship, &backup);
    fleet.heal();
    fleet.isolate(&[ship, mate]);
    fleet.start(ship);
    fleet.run_for(10 * A_MINUTE);
    assert_eq!(reading(&mut fleet, ship), Some(("wind".into(), false)));
    fleet.heal();
    fleet.settle();
    assert_eq!(reading(&mut fleet, ship), Some(("wind 40 kn".into(), true)));
}

/// Until then the voter answers with all that the others have brought, and does not call that confirmed.
fn restore_the_council_of_copies(fleet: &mut Fleet, voter: usize) {
    fleet.run_for(10 * A_MINUTE);
    assert!(reading(fleet, voter).is_some_and(|(text, is_confirmed)| text.contains(" 40 kn") && !is_confirmed));
    assert!(fleet.needs_restoring(voter));
    fleet.agree(voter, Order::RestoreCouncil);
}

#[test]
fn restored_voters_are_confirmed_only_by_the_rest() {
    let (mut fleet, [base, camp, hut, ship, _]) = shore_and_ship();
    let backups = [base, camp, hut].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(ship, " 40 kn");
    fleet.settle();
    fleet.isolate(&[base, camp, hut]);
    backups.iter().for_each(|(voter, backup)| fleet.restore_copy(*voter, backup));
    backups.iter().for_each(|(voter, _)| fleet.start(*voter));
    fleet.run_for(10 * A_MINUTE);
    assert_eq!((reading(&mut fleet, camp), fleet.inspect(camp, |it| it.is_confirmed())), (None, Some(false)));
    fleet.heal();
    restore_the_council_of_copies(&mut fleet, camp);
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |peer| peer.is_confirmed()) == Some(true));
    assert_eq!(reading(&mut fleet, camp), Some(("wind 40 kn".into(), true)));
}

#[test]
fn a_copy_answers_at_once_when_alone_and_catches_up_first_when_in_contact() {
    let (mut fleet, [base, _, _, ship, _]) = shore_and_ship();
    let backup = fleet.backup(ship);
    fleet.append(base, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    assert_eq!(reading(&mut fleet, ship), Some(("wind".into(), false)));
    fleet.append(ship, "!");
    // The next start finds the same disk as this one did.
    fleet.crash(ship, Crash::Kill);
    fleet.start(ship);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |peer| peer.network().contact().len() > 1) == Some(true));
    fleet.run_to_the_moment(|fleet| reading(fleet, ship).is_some());
    assert!(fleet.text(ship).contains(" 40 kn"));
    fleet.assert_promises_kept();
}

#[test]
fn a_copy_at_sea_reads_as_soon_as_it_has_what_a_confirmed_shipmate_has() {
    let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
    let backup = fleet.backup(ship);
    fleet.append(base, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.run_for(2 * A_MINUTE);
    assert_eq!(reading(&mut fleet, ship), Some(("wind 40 kn".into(), false)));
    fleet.assert_promises_kept();
}

/// Nobody can vouch for the voters while a member is away, so all else is at rest before they answer.
#[test]
fn copies_hold_back_their_lists_with_their_reads_and_are_judged_once_they_answer() {
    for is_judged_at_once in [false, true] {
        let (mut fleet, [base, camp, hut, _, mate]) = shore_and_ship();
        fleet.keep_away(Some(mate));
        fleet.isolate(&[mate]);
        for voter in [base, camp, hut] {
            let backup = fleet.backup(voter);
            fleet.restore_copy(voter, &backup);
        }
        [base, camp, hut].into_iter().for_each(|voter| fleet.start(voter));
        let mut answers = |after| {
            fleet.run_for(after);
            (fleet.inspect(camp, |it| it.may_list().is_ok()).unwrap(), reading(&mut fleet, camp).is_some())
        };
        assert_eq!(answers(A_MINUTE), (false, false));
        if !is_judged_at_once {
            assert_eq!(answers(4 * A_MINUTE), (true, true));
        }
        fleet.assert_promises_kept();
    }
}

const FUEL: &str = " Fuel drawn: 200 l.";

#[test]
fn a_retry_takes_effect_once_after_an_old_or_empty_disk() {
    // In three hours the edit has gone from the journals into the bases.
    for (is_empty, minutes) in [(false, 1), (true, 1), (false, 180), (true, 180)] {
        let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
        let backup = if is_empty { Backup::default() } else { fleet.backup(ship) };
        let ids = fleet.append_as(ship, "reading-1", FUEL);
        fleet.run_for(minutes * A_MINUTE);
        fleet.restore(ship, &backup);
        fleet.start(ship);
        fleet.settle();
        assert_eq!(fleet.append_as(ship, "reading-1", FUEL), ids);
        // Neither the same words under another id, nor the same id on another peer, is a retry.
        assert!(fleet.append_as(ship, "reading-2", FUEL).is_some_and(|new| Some(new) != ids));
        assert!(fleet.append_as(base, "reading-1", FUEL).is_some_and(|new| Some(new) != ids));
        fleet.settle();
        assert_eq!((fleet.text(base).matches(FUEL).count(), fleet.losses(ship)), (3, Vec::new()));
    }
}

#[test]
fn a_retry_takes_effect_once_after_its_receipt_was_damaged() {
    let (mut fleet, [_, _, _, _, ship]) = shore_and_ship();
    fleet.isolate(&[ship]);
    let ids = fleet.append_as(ship, "reading-1", FUEL);
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::FlipBit, &[Region::Text(b"reading-1")]));
    fleet.start(ship);
    assert_eq!(fleet.append_as(ship, "reading-1", FUEL), ids);
    assert_eq!(fleet.text(ship).matches(FUEL).count(), 1);
}

#[test]
fn a_retry_that_comes_before_its_first_try_is_back_is_told_so_and_reported() {
    let (mut fleet, [_, _, _, _, ship]) = shore_and_ship();
    let backup = fleet.backup(ship);
    let append = Request::Append { doc: Fleet::LOG.into(), id: "reading-1".into(), text: FUEL.into() };
    assert!(matches!(fleet.ask(ship, &append), Some(Ok(Reply::Saved { maybe_saved_before: false, .. }))));
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    assert!(matches!(fleet.ask(ship, &append), Some(Ok(Reply::Saved { maybe_saved_before: true, .. }))));
    assert_eq!(fleet.losses(ship), []);
    fleet.heal();
    fleet.settle();
    assert!(matches!(&fleet.losses(ship)[..], [loss] if matches!(loss.what, Lost::Doubled(_))));
}

/// No peer may take a copy out by itself: a colleague whom it cannot hear may be deleting the other.
#[test]
fn a_doubled_entry_stands_once_whichever_copy_a_colleague_deletes() {
    for copy in 0..2 {
        let (mut fleet, [base, camp, _, ship, mate]) = shore_and_ship();
        let backup = fleet.backup(ship);
        fleet.stop(mate);
        fleet.append_as(ship, "reading-1", FUEL);
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        fleet.restore_copy(ship, &backup);
        [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
        fleet.append_as(ship, "reading-1", FUEL);
        fleet.run_for(A_MINUTE);
        fleet.stop(ship);
        fleet.heal();
        fleet.settle();

        fleet.isolate(&[camp]);
        let doubled = fleet.read(camp, Fleet::LOG).unwrap();
        assert_eq!(doubled.text, format!("wind{FUEL}{FUEL}"));
        let position = "wind".len() + copy * FUEL.len();
        fleet.edit(camp, &doubled, vec![Splice { position, deleted: FUEL.len(), inserted: "".into() }]);
        fleet.start(ship);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!([base, ship].map(|peer| fleet.text(peer)), [(); 2].map(|()| format!("wind{FUEL}")));
        assert!(matches!(&fleet.losses(ship)[..], [loss] if matches!(loss.what, Lost::Doubled(_))));
    }
}

#[test]
fn a_bare_keystroke_takes_effect_once_though_it_is_retried_on_an_empty_disk() {
    let (mut fleet, [_, _, _, _, ship]) = shore_and_ship();
    let patches = vec![Splice { position: 0, deleted: 0, inserted: "!".into() }];
    let key = Request::Edit { doc: Fleet::LOG.into(), id: "key".into(), base: None, patches };
    fleet.ask(ship, &key);
    fleet.settle();
    fleet.restore(ship, &Backup::default());
    fleet.start(ship);
    fleet.settle();
    fleet.ask(ship, &key);
    assert_eq!(fleet.text(ship), "!wind", "the keystroke stands twice");
}

#[test]
fn a_council_of_copies_answers_no_read_until_an_operator_restores_it() {
    let (mut fleet, [base, camp, hut, ship, mate]) = shore_and_ship();
    let backups = [base, camp, hut].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(ship, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    backups.iter().for_each(|(voter, backup)| fleet.restore_copy(*voter, backup));
    backups.iter().for_each(|(voter, _)| fleet.start(*voter));
    fleet.run_for(10 * A_MINUTE);
    assert_eq!([base, camp, hut].map(|voter| reading(&mut fleet, voter)), [None, None, None]);
    fleet.stop(base);
    fleet.start(base);
    for _ in 0..200 {
        fleet.run_for(Duration::from_millis(100));
        assert_eq!([camp, hut].map(|voter| reading(&mut fleet, voter)), [None, None]);
    }
    fleet.agree(base, Order::RestoreCouncil);
    assert!(fleet.run_until(|fleet| [base, camp, hut].iter().all(|&voter| reading(fleet, voter).is_some())));
}

#[test]
#[should_panic(expected = "it has not caught up")]
fn known_issue_a_copy_among_stale_shipmates_gives_its_old_text_after_four_minutes() {
    let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
    let backup = fleet.backup(ship);
    fleet.stop(mate);
    fleet.append(base, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.restore_copy(ship, &backup);
    [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(10 * A_MINUTE);
    assert_eq!(reading(&mut fleet, ship), None, "it has not caught up");
}

/// In one history the copy is current, and in the other the shore has gone on. Nothing aboard differs, so a program that
/// lets the crew read in the first gives old text in the second. It must not vouch for that.
#[test]
fn a_copy_at_sea_cannot_tell_whether_it_is_old_and_vouches_for_nothing() {
    let aboard = |is_old: bool| {
        let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
        let backup = fleet.backup(ship);
        fleet.stop(mate);
        if is_old {
            fleet.append(base, " 40 kn");
        }
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        fleet.restore_copy(ship, &backup);
        [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
        let minutes = Vec::from_iter((0..10).map(|_| {
            fleet.run_for(A_MINUTE);
            reading(&mut fleet, ship)
        }));
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(ship), fleet.text(base));
        minutes
    };
    let [current, old] = [false, true].map(aboard);
    assert_eq!(current, old);
    assert_eq!(old.last(), Some(&Some(("wind".into(), false))));
    assert!(old.iter().flatten().all(|(_, confirmed)| !confirmed));
}

#[test]
fn a_copy_gives_a_watcher_its_old_text_no_sooner_than_a_reader_and_an_editor_at_once() {
    for is_shore_in_reach in [false, true] {
        let (mut fleet, [base, _, _, ship, mate]) = shore_and_ship();
        let backup = fleet.backup(ship);
        fleet.stop(mate);
        fleet.append(base, " 40 kn");
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        fleet.restore_copy(ship, &backup);
        [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(A_MINUTE);
        assert_eq!(reading(&mut fleet, ship), None);
        let watch = Request::ReadAndWatch { doc: Fleet::LOG.into(), open: true };
        assert!(matches!(fleet.ask(ship, &watch), Some(Err(Rejection::Joining))));
        let to_write = fleet.ask(ship, &Request::Watch { doc: Fleet::LOG.into(), open: true });
        assert!(matches!(to_write, Some(Ok(Reply::Text { confirmed: false, .. }))));
        if is_shore_in_reach {
            fleet.heal();
        }
        assert!(fleet.run_until(|fleet| reading(fleet, ship).is_some()));
        let Some(Ok(Reply::Text { text, .. })) = fleet.ask(ship, &watch) else { panic!("the watch is refused") };
        assert_eq!(text, if is_shore_in_reach { "wind 40 kn" } else { "wind" });
    }
}

/// The ship and a camp have shown a word that no voter has, behind so many other `letters`. The ship is put back from a backup,
/// and starts so many seconds after the camp is in contact again. Returns whether its first answer in contact has the word.
fn has_the_camps_word(camp_kbit: u32, letters: usize, seconds: u64) -> bool {
    let plan = Plan { site_kbit: vec![10_000, 10_000, 10_000, 352, camp_kbit], ..Plan::new(&[0, 1, 2, 3, 4], "wind") };
    let (mut fleet, [base, _, _, ship, camp]) = (Fleet::new(plan), [0, 1, 2, 3, 4]);
    fleet.seat(base, &[0, 1, 2]);
    let (backup, mut rng) = (fleet.backup(ship), SmallRng::seed_from_u64(1));
    fleet.isolate(&[ship, camp]);
    fleet.append(camp, &(String::from_iter((0..letters).map(|_| rng.random_range('a'..='z'))) + " 40 kn"));
    assert!(fleet.run_until(|fleet| fleet.text(ship).contains(" 40 kn")));
    fleet.restore_copy(ship, &backup);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |peer| peer.network().has_quorum()) == Some(true));
    fleet.run_for(Duration::from_secs(seconds));
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |peer| peer.network().contact().len()) == Some(5));
    fleet.run_to_the_moment(|fleet| reading(fleet, ship).is_some());
    let has_it = fleet.text(ship).contains(" 40 kn");
    assert!(fleet.run_until(|fleet| fleet.text(ship).contains(" 40 kn")));
    has_it
}

#[test]
fn a_copy_waits_for_what_it_had_shown_from_a_member_that_is_no_voter() {
    for (kbit, letters) in [(10_000, 0), (4, 0), (4, 30_000), (24, 30_000), (4, 80_000)] {
        for seconds in [0, 5, 20] {
            assert!(has_the_camps_word(kbit, letters, seconds), "{kbit} kbit/s, {letters} letters, {seconds} s");
        }
    }
}

#[test]
fn a_copy_waits_for_a_distant_members_backlog_however_long_that_takes() {
    assert!(has_the_camps_word(4, 300_000, 0), "it has not caught up");
}

#[test]
fn copies_that_have_given_up_waiting_hold_back_again_when_another_member_comes() {
    let (mut fleet, [base, camp, hut, ship, mate]) = shore_and_ship();
    let backups = [base, camp, hut].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(ship, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    backups.iter().for_each(|(voter, backup)| fleet.restore_copy(*voter, backup));
    backups.iter().for_each(|(voter, _)| fleet.start(*voter));
    fleet.append(base, "!");
    fleet.run_for(10 * A_MINUTE);
    fleet.weather.latency = Duration::from_millis(700);
    fleet.heal();
    for _ in 0..1200 {
        fleet.run_for(Duration::from_millis(100));
        for voter in [base, camp, hut] {
            let has_met_them = fleet.inspect(voter, |peer| peer.network().contact().len() > 3) == Some(true);
            assert!(!has_met_them || reading(&mut fleet, voter).is_none_or(|(text, _)| text.contains(" 40 kn")));
        }
    }
    restore_the_council_of_copies(&mut fleet, base);
    assert!(fleet.run_until(|fleet| reading(fleet, base).is_some_and(|(_, is_confirmed)| is_confirmed)));
}

#[test]
fn a_lost_receipt_is_noticed_though_the_rest_of_its_stream_is_stranded() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    fleet.isolate(&[ship]);
    fleet.append_as(ship, "reading-0", " Fog.");
    fleet.delete(base, "wind");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    let backup = fleet.backup(ship);
    let ids = fleet.append_as(ship, "reading-1", FUEL);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(base).contains(FUEL));
    fleet.restore(ship, &backup);
    fleet.settle();
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.append_as(ship, "reading-1", FUEL), ids);
}

#[test]
fn a_copy_does_not_take_a_short_break_in_contact_for_being_alone() {
    let (mut fleet, [_, _, _, ship, mate]) = shore_and_ship();
    let backup = fleet.backup(ship);
    fleet.stop(mate);
    fleet.isolate(&[ship, mate]);
    fleet.restore_copy(ship, &backup);
    [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(A_MINUTE);
    fleet.stop(mate);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |peer| peer.network().contact().len() <= 1) == Some(true));
    assert_eq!(reading(&mut fleet, ship), None);
    fleet.run_for(A_MINUTE);
    assert_eq!(reading(&mut fleet, ship), Some(("wind".into(), false)));
}

/// A script's counter goes back with the disk that it is kept on.
#[test]
fn another_edit_under_an_id_that_went_with_the_disk_is_saved() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    let backup = fleet.backup(ship);
    let first = fleet.append_as(ship, "reading-1", FUEL);
    fleet.settle();
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    let second = fleet.append_as(ship, "reading-1", " Fuel drawn: 350 l.");
    fleet.settle();
    assert_eq!(fleet.text(base), format!("wind{FUEL} Fuel drawn: 350 l."));
    assert!(first != second && fleet.losses(ship).is_empty());
}

#[test]
fn so_is_the_same_line_under_that_id_if_it_names_the_present_run() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    let enter = |fleet: &mut Fleet, run| {
        let entry = Request::Append { doc: Fleet::LOG.into(), id: "reading-1".into(), text: "200 l drawn.\n".into() };
        assert!(matches!(fleet.ask(ship, &entry.in_run(run)), Some(Ok(Reply::Saved { .. }))));
        fleet.settle();
        fleet.text(base).matches("drawn").count()
    };
    let backup = fleet.backup(ship);
    fleet.start(ship);
    fleet.settle();
    let first_run = fleet.inspect(ship, |it| it.run());
    assert_eq!(enter(&mut fleet, first_run), 1);
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(enter(&mut fleet, first_run), 1, "that is its retry");
    let second_run = fleet.inspect(ship, |it| it.run());
    assert_eq!(enter(&mut fleet, second_run), 2);
}

/// The script means a second entry. Its request is the very one that a retry would be, and meets the same disks.
#[test]
fn known_issue_a_new_bare_edit_with_the_id_and_text_of_a_lost_one_passes_for_its_retry() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    let backup = fleet.backup(ship);
    let first = fleet.append_as(ship, "reading-1", FUEL);
    fleet.settle();
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.append_as(ship, "reading-1", FUEL), first);
    fleet.settle();
    assert_eq!(fleet.text(base), format!("wind{FUEL}"));
}

#[test]
fn two_copies_on_a_ship_each_get_their_stub_among_hundreds() {
    for minutes in [2, 180] {
        let (mut fleet, [base, _, _, mate, ship]) = shore_and_ship();
        let backups = [mate, ship].map(|peer| (peer, fleet.backup(peer)));
        let ids = [mate, ship].map(|peer| fleet.append_as(peer, "reading-1", &format!(" Fuel of {peer}.")));
        (0..400).for_each(|number| _ = fleet.append_as(base, &format!("tick-{number}"), " tick"));
        fleet.run_for(minutes * A_MINUTE);
        backups.iter().for_each(|(peer, backup)| fleet.restore_copy(*peer, backup));
        for peer in [mate, ship] {
            fleet.start(peer);
            fleet.ask(peer, &Request::Watch { doc: Fleet::LOG.into(), open: true });
        }
        fleet.settle();
        assert_eq!([mate, ship].map(|peer| fleet.append_as(peer, "reading-1", &format!(" Fuel of {peer}."))), ids);
    }
}

#[test]
fn the_same_edit_a_day_later_is_not_called_doubled() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    let first = fleet.append_as(ship, "daily", FUEL);
    fleet.run_for(25 * 60 * A_MINUTE);
    // Receipts expire in the cleanup that follows an edit.
    fleet.append_as(base, "other", "!");
    fleet.settle();
    fleet.run_for(10 * A_MINUTE);
    assert_ne!(fleet.append_as(ship, "daily", FUEL), first);
    assert_eq!(fleet.losses(ship), []);
}

#[test]
fn the_same_edit_a_day_later_stays_when_a_backup_from_between_is_put_back() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    fleet.append_as(ship, "daily", FUEL);
    let backup = fleet.backup(ship);
    fleet.run_for(30 * 60 * A_MINUTE);
    fleet.append_as(base, "other", "!");
    fleet.settle();
    fleet.run_for(10 * A_MINUTE);
    fleet.append_as(ship, "daily", FUEL);
    fleet.settle();
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    assert_eq!([base, ship].map(|peer| fleet.text(peer).matches(FUEL).count()), [2; 2]);
}

#[test]
fn a_council_of_copies_does_not_confirm_itself_by_its_old_roster() {
    let (mut fleet, [base, camp, hut, ship, mate]) = shore_and_ship();
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.run_for(10 * A_MINUTE);
    let backups = [base, camp, hut].map(|voter| (voter, fleet.backup(voter)));
    fleet.heal();
    fleet.settle();
    fleet.append(ship, " 40 kn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    backups.iter().for_each(|(voter, backup)| fleet.restore_copy(*voter, backup));
    backups.iter().for_each(|(voter, _)| fleet.start(*voter));
    fleet.run_for(10 * A_MINUTE);
    for voter in [base, camp, hut] {
        assert_eq!((reading(&mut fleet, voter), fleet.inspect(voter, |it| it.is_confirmed())), (None, Some(false)));
    }
    fleet.heal();
    restore_the_council_of_copies(&mut fleet, camp);
    assert!(fleet.run_until(|fleet| reading(fleet, camp) == Some(("wind 40 kn".into(), true))));
}

/// The first `cut_off` voters run on without the rest, and are then joined by the `restored` peers, whose disks lack " 40 kn".
fn confirms_its_old_text(voters: usize, cut_off: usize, restored: &[usize], is_empty: bool) -> bool {
    let (mut fleet, [.., last]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "wind");
    fleet.agree(last, Order::SetVoters((0..voters).collect()));
    fleet.settle();
    let backups = Vec::from_iter(restored.iter().map(|&peer| (peer, fleet.backup(peer))));
    fleet.isolate(&Vec::from_iter(0..cut_off));
    fleet.append(last, " 40 kn");
    fleet.run_for(A_MINUTE);
    fleet.isolate(&Vec::from_iter((0..cut_off).chain(restored.iter().copied())));
    fleet.connect(&Vec::from_iter((0..cut_off).chain(restored.iter().copied())));
    for (peer, backup) in backups {
        fleet.restore_copy(peer, &if is_empty { Backup::default() } else { backup });
        fleet.start(peer);
    }
    fleet.run_for(10 * A_MINUTE);
    let readings = Vec::from_iter(restored.iter().map(|&peer| reading(&mut fleet, peer).expect("an answer")));
    assert!(readings.iter().all(|(text, _)| text == "wind"));
    fleet.heal();
    fleet.settle();
    restored.iter().for_each(|&peer| assert_eq!(reading(&mut fleet, peer), Some(("wind 40 kn".into(), true))));
    readings.iter().any(|(_, is_confirmed)| *is_confirmed)
}

#[test]
fn an_old_voter_does_not_count_itself_among_those_that_confirm_it() {
    for is_empty in [false, true] {
        assert!(!confirms_its_old_text(3, 1, &[1], is_empty));
        assert!(!confirms_its_old_text(5, 1, &[1, 2], is_empty));
    }
}

#[test]
fn an_old_disk_counts_no_restored_voter_among_those_that_confirm_it() {
    for is_empty in [false, true] {
        assert!(!confirms_its_old_text(3, 1, &[1, 3], is_empty));
    }
}

/// To the restored peer this looks like an unanswered edit that was retried, so it may not drop a first try whose namesake is ashore.
#[test]
fn an_undelivered_edit_on_a_backup_stays_though_the_same_was_made_two_days_later() {
    let (mut fleet, [base, _, _, _, ship]) = shore_and_ship();
    let before = fleet.backup(ship);
    fleet.isolate(&[ship]);
    assert!(fleet.append_as(ship, "daily", FUEL).is_some());
    let backup = fleet.backup(ship);
    fleet.restore_copy(ship, &before);
    fleet.start(ship);
    fleet.heal();
    fleet.run_for(48 * 60 * A_MINUTE);
    fleet.append_as(ship, "daily", FUEL);
    fleet.settle();
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(base).matches(FUEL).count(), 2);
}

/// On real peers a stall can break the contact, after which an old answer is right. Here nothing does.
#[test]
fn an_old_disk_in_contact_always_answers_for_what_has_come_and_never_for_what_its_neighbour_cannot_send() {
    let mut plan = Plan::new(&[0, 1, 2], "Day 1.");
    plan.documents.push(("readings".into(), "None yet.".into()));
    let (mut fleet, [shore, ship, camp]) = (Fleet::new(plan), [0, 1, 2]);
    fleet.seat(shore, &[shore, camp]);
    let (backup, readings) = (fleet.backup(ship), fleet.read(shore, "readings").unwrap());
    fleet.edit(shore, &readings, vec![Splice { position: 0, deleted: 0, inserted: "40 kn. ".into() }]);
    fleet.append(shore, " Day 2.");
    fleet.settle();
    [shore, ship, camp].into_iter().for_each(|peer| fleet.stop(peer));
    assert!(fleet.damage(shore, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(1))]));
    fleet.restore_copy(ship, &backup);
    [shore, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |peer| peer.network().contact().len() > 1) == Some(true));
    let mut has_come = false;
    for _ in 0..1800 {
        assert!(fleet.read(ship, "readings").is_none());
        let log = reading(&mut fleet, ship).map(|(text, _)| text);
        has_come |= log.is_some();
        assert_eq!(log.as_deref(), has_come.then_some("Day 1. Day 2."));
        fleet.run_for(Duration::from_millis(100));
    }
    assert!(fleet.run_until(|fleet| reading(fleet, ship).is_some_and(|(text, _)| text == "Day 1. Day 2.")));
}
