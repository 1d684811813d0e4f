//! A disk that was lost or put back does not pass for current, and a retry on it takes effect once.

use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::host::Order;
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
        if is_copy { fleet.restore_copy(ship, &backup) } else { fleet.restore(ship, &backup) }
        [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(10 * A_MINUTE);
        for peer in [ship, mate] {
            assert_eq!(reading(&mut fleet, peer), Some(("wind".into(), false)));
        }
        fleet.assert_promises_kept();
    }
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
    assert_eq!(reading(&mut fleet, camp), Some(("wind".into(), false)));
    fleet.heal();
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
