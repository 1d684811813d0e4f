//! One member says what no sound peer would, with its own key.

use super::fleet::{Fleet, id};
use super::{MINUTE, SECOND};
use crate::council::fences::Fences;
use crate::council::message::{ConfirmRequest, Message, RaftBody, RaftMessage};
use crate::ledger::tests::secret;
use crate::ledger::{Checkpoint, Entry, Evidence, Ledger, Position, Record, Row, SignedRow, second};
use crate::store::encode;
use driftline_rules::Rule;

fn tell(fleet: &mut Fleet, from: usize, to: usize, message: &Message) {
    let bytes = encode(&(fleet.ledger().restored(), message));
    fleet.peers[to].running.as_mut().unwrap().council.handle(fleet.now, id(from), 1, &bytes);
}

/// Deposes the leader, with a fence that is later in each `round`.
pub(crate) fn new_fence(ledger: &Ledger, round: u64) -> Vec<u8> {
    let fence = Some(ledger.position().term + ((round + 1) << 28));
    encode(&(ledger.restored(), Message::ConfirmRequest(ConfirmRequest { nonce: 7, fence })))
}

/// By turns, has a voter wait to be confirmed again, and tells an operator that the council lives.
pub(crate) fn stall_and_deny_it(ledger: &Ledger, round: u64) -> Vec<u8> {
    let messages = [Message::Superseded(ledger.position().term + ((round + 1) << 28)), Message::HasReadFurther(true)];
    encode(&(ledger.restored(), &messages[round as usize % 2]))
}

/// A fleet of seven, and the two that have no seat.
fn with_outsiders() -> (Fleet, [usize; 2]) {
    let mut fleet = Fleet::led(1, &[1; 7]);
    fleet.loss = 0.0;
    fleet.run(MINUTE);
    let outsiders = Vec::from_iter((0..7).filter(|peer| !fleet.voters().contains(peer)));
    (fleet, outsiders.try_into().unwrap())
}

fn acknowledge_for_an_absent_ship() {
    let (mut fleet, [liar, ship]) = with_outsiders();
    fleet.stop(ship);
    fleet.edit(0);
    for _ in 0..10 {
        let row = Row { member: id(ship), acknowledged: fleet.ledger().newest().index, owed: Default::default() };
        let (forged, leader) = (SignedRow::new(row, &secret(liar as u16), fleet.ledger()), fleet.leader());
        tell(&mut fleet, liar, leader, &Message::Rows(vec![forged]));
        fleet.run(SECOND * 10);
    }
    assert!(!fleet.ledger().newest().cut.is_empty() && fleet.ledger().stable().cut.is_empty());
}

#[test]
fn nobody_acknowledges_for_another() {
    acknowledge_for_an_absent_ship();
}

#[test]
#[should_panic(expected = "is stable, but")]
fn without_signed_rows_markers_go_early() {
    Rule::SignedRows.dropped(acknowledge_for_an_absent_ship);
}

#[test]
fn a_member_with_no_seat_uses_up_no_terms() {
    let moves_the_term = || {
        let (mut fleet, [liar, _]) = with_outsiders();
        let (term, fence) = (fleet.ledger().position().term, Some(Position::LIMIT - 1));
        for voter in fleet.voters() {
            tell(&mut fleet, liar, voter, &Message::ConfirmRequest(ConfirmRequest { nonce: 7, fence }));
        }
        fleet.edit(0);
        fleet.within(MINUTE * 2, Fleet::is_clean);
        fleet.ledger().position().term > term
    };
    assert_eq!([moves_the_term(), Rule::OnlyVotersSpeak.dropped(moves_the_term)], [false, true]);
}

/// Whether an honest voter signs for an entry of the leader's, while a ship is away and two checkpoints behind.
fn is_signed_for(lie: fn(&Ledger, usize) -> (Record, Evidence)) -> bool {
    let mut fleet = Fleet::found_with(1, &[1; 7], |peer| peer == 6);
    fleet.loss = 0.0;
    fleet.run(SECOND);
    // Peer 5 keeps the checkpoint that the ship has acknowledged from becoming stable.
    fleet.stop(5);
    for _ in 0..2 {
        fleet.edit(0);
        fleet.run(MINUTE * 2);
        fleet.stop(6);
    }
    let (ledger, leader) = (fleet.ledger().clone(), fleet.leader());
    assert!(ledger.stable().index < ledger.row(id(6)) && ledger.row(id(6)) < ledger.news());
    let ((record, evidence), after) = (lie(&ledger, leader), ledger.position());
    let entry = Entry { leader: id(leader), age: ledger.age(), wall: ledger.wall(), record };
    let (lines, term) = (vec![(after.term, encode(&(entry, evidence)))], after.term);
    let append = RaftMessage { term, body: RaftBody::Append { after, lines, commit: after.index.0, proof: None } };
    let follower = fleet.voters().into_iter().find(|&voter| voter != leader).unwrap();
    tell(&mut fleet, leader, follower, &Message::Raft(append, Default::default(), Fences::one(id(leader), term)));
    fleet.peers[follower].sent_bytes = 0;
    fleet.run(SECOND / 1000);
    fleet.peers[follower].sent_bytes > size_of::<crate::identity::Signature>()
}

/// Peer 5 has truly acknowledged as much as the ship.
fn with_a_true_row(ledger: &Ledger, stable: &Checkpoint) -> (Record, Evidence) {
    let mut rows = ledger.rows();
    rows[5] = rows[6];
    let row =
        SignedRow::new(Row { member: id(5), acknowledged: rows[5], owed: Default::default() }, &secret(5), ledger);
    let proposal = ledger.propose(&ledger.newest().cut, ledger.index(), &rows, stable);
    (Record::Checkpoint(proposal), Evidence::Rows(vec![row], None))
}

#[test]
fn a_leader_can_neither_make_markers_go_early_nor_unseat_all_the_others() {
    let lies: [fn(&Ledger, usize) -> _; 5] = [
        |ledger, _| (ledger.all_in(&ledger.newest().cut), Evidence::None),
        |ledger, _| (ledger.all_in(&ledger.newest().cut), Evidence::Rows(Vec::new(), None)),
        |ledger, leader| {
            let record = ledger.all_in(&ledger.newest().cut);
            let own = second(id(leader), &secret(leader as u16), &record);
            (record, Evidence::Seconded(Box::new([own; 2])))
        },
        |ledger, _| with_a_true_row(ledger, &Checkpoint { index: ledger.row(id(6)), ..ledger.newest().clone() }),
        |_, leader| (Record::Voters(vec![id(leader)]), Evidence::None),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        assert_eq!([is_signed_for(lie), Rule::Evidence.dropped(|| is_signed_for(lie))], [false, true], "lie {number}");
    }
    assert!(is_signed_for(|ledger, _| with_a_true_row(ledger, ledger.stable())));
}

#[test]
#[should_panic(expected = "nobody holds that cut")]
fn known_issue_a_leader_can_cut_edits_that_no_voter_holds() {
    let is_signed = is_signed_for(|ledger, _| {
        let mut cut = driftline_text::Version::clone(&ledger.newest().cut);
        cut.insert(driftline_text::Span::new(id(6).stream(0), 0..9));
        let proposal = ledger.propose(&cut, ledger.index(), &ledger.rows(), ledger.stable());
        (Record::Checkpoint(proposal), Evidence::Rows(Vec::new(), None))
    });
    assert!(!is_signed, "nobody holds that cut");
}

#[test]
fn in_a_large_fleet_one_voter_checks_the_rows_for_the_rest() {
    let mut fleet = Fleet::led(1, &[5; 8]);
    fleet.loss = 0.0;
    fleet.edit(0);
    fleet.within(MINUTE * 3, Fleet::is_clean);
    (0..40).for_each(|peer| fleet.stop(peer));
    assert!(fleet.counts.contains_key("checkpoint seconded"), "{:?}", fleet.counts);
}
