//! A peer whose disk others' edits have filled goes on voting, and holds up nobody who has another way.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::store::Room;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

/// With the only voter away there is no checkpoint, so no edit passes the full peer.
#[test]
fn the_others_sync_past_a_full_peer_wherever_it_was_in_the_tree() {
    let (sites, voter) = ([0, 0, 1, 1, 2, 3, 3, 4], 7);
    for (full, seed) in (0..voter).flat_map(|full| (0..3).map(move |seed| (full, seed))) {
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&sites, "") });
        fleet.seat(0, &[voter]);
        fleet.stop(voter);
        fleet.set_room(full, Room::Spent);
        let others = Vec::from_iter((0..voter).filter(|&peer| peer != full));
        for (round, minutes) in [(1, 3), (2, 30)] {
            fleet.run_for(Duration::from_secs(60 * minutes));
            others.iter().for_each(|&peer| fleet.append(peer, &format!("{round}{peer}")));
            fleet.run_for(Duration::from_secs(10));
            for &peer in &others {
                assert_eq!(fleet.text(peer).len(), 2 * round * others.len(), "{peer}, with {full} full, seed {seed}");
            }
            assert_eq!(fleet.inspect(full, |it| it.network().contact().len()), Some(voter));
        }
        assert_eq!(fleet.text(full), "");
        fleet.start(voter);
        fleet.assert_promises_kept();
    }
}

#[test]
fn three_full_voters_clean_up_and_decide_for_members_that_reach_only_them() {
    let (mut fleet, [ada, bo, cy, ship, camp]) = Fleet::with_text([0, 1, 2, 3, 4], "Day 1. Fog.");
    fleet.agree(ada, Order::SetVoters(vec![ada, bo, cy]));
    fleet.stop(camp);
    fleet.delete(ship, " Fog.");
    fleet.settle();
    [ada, bo, cy].into_iter().for_each(|voter| fleet.set_room(voter, Room::Spent));
    fleet.run_for(Duration::from_secs(300));
    assert!(fleet.markers(ada) > 0);

    fleet.cut(ship, camp);
    fleet.cut(camp, ship);
    fleet.start(camp);
    assert!(fleet.run_until(|fleet| fleet.peers().all(|peer| fleet.markers(peer) == 0)));
    fleet.stop(camp);
    fleet.agree(ship, Order::Remove(vec![camp]));
}

#[test]
fn a_copied_disk_that_has_no_room_to_catch_up_answers_as_unconfirmed() {
    let (mut fleet, [voter, ada, small]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(voter, &[voter]);
    fleet.stop(voter);
    let backup = fleet.backup(small);
    fleet.restore_copy(small, &backup);
    fleet.append(ada, " Fog.");
    fleet.start(small);
    fleet.set_room(small, Room::Spent);
    fleet.run_for(Duration::from_secs(360));
    let reading = fleet.read(small, Fleet::LOG).expect("its reads wait");
    assert_eq!((reading.text.as_str(), reading.confirmed), ("Day 1.", false));
}

/// Its journals are what it could give back to the volume. A member is away, so the fleet is not at rest.
#[test]
#[should_panic(expected = "it keeps the journal of a large base")]
fn known_issue_a_full_peer_does_not_compact_a_base_of_over_a_mebibyte() {
    let keeps_its_journal = |chars: usize| {
        let mut rng = SmallRng::seed_from_u64(1);
        let text = String::from_iter((0..chars).map(|_| rng.random_range('!'..='~')));
        let (mut fleet, [voter, away]) = (Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1], &text) }), [0, 1]);
        fleet.seat(voter, &[voter]);
        fleet.stop(away);
        fleet.append(voter, &text[..20_000]);
        fleet.splice(voter, chars..chars + 20_000, "");
        fleet.set_room(voter, Room::Spent);
        fleet.run_for(Duration::from_secs(3600));
        fleet.stop(voter);
        fleet.journal_bytes_on_disk(voter, Fleet::LOG) > 10_000
    };
    assert!(!keeps_its_journal(500_000));
    assert!(!keeps_its_journal(2_000_000), "it keeps the journal of a large base");
}
