//! What one member can make of a ledger whose states are signed.

use super::super::motion::Decision;
use super::super::transition::Transition;
use super::*;
use driftline_rules::Rule;

const LIAR: u16 = 7;

fn witness(ledger: &Ledger, peer: u16, leader: u16) -> Signer {
    Signer { peer: PeerId(peer), signature: statement(ledger, PeerId(leader)).sign(&secret(peer)) }
}

fn sign_as(ledger: &mut Ledger, leader: u16, backing: Backing) {
    certify(ledger, PeerId(leader), &secret(leader), backing);
}

/// As two voters do.
fn commit(ledger: &mut Ledger, [leader, other]: [u16; 2], record: Record) {
    ledger.record(0, record);
    sign_as(ledger, leader, Backing::Witness(witness(ledger, other, leader)));
}

fn commit_alone(ledger: &mut Ledger, voter: u16, record: Record) {
    let backing = backing_when_alone(ledger, PeerId(voter));
    ledger.record(0, record);
    sign_as(ledger, voter, backing);
}

fn home() -> Ledger {
    let mut ledger = found(10);
    commit(&mut ledger, [1, 5], Record::Tick);
    ledger
}

fn heard(reader: &Ledger, ledger: &Ledger, from: u16) -> Result<bool, BadUpdate> {
    let mut after = reader.clone();
    let heard = after.hear(&ledger.update_since(reader.index()), passage(from, 8));
    assert!(heard.is_ok() || after == *reader);
    heard
}

#[test]
fn a_new_epoch_copies_no_other_and_no_line_that_it_leaves_as_it_was() {
    let mut ledger = home();
    let mut reader = Ledger::from_update(&ledger.update_since(Index(0))).unwrap();
    let places = |it: &Ledger| (it.history[0].peers.as_ptr(), it.roster.get(PeerId(3)).unwrap().profile.name.as_ptr());
    let before = places(&reader);
    assert_eq!(ledger.ask(0, 0, remove(9)), Some(Ok(())));
    commit(&mut ledger, [1, 5], Record::Tick);
    assert_eq!(reader.hear(&ledger.update_since(reader.index()), passage(1, 8)), Ok(true));
    assert_eq!(places(&reader), before);
}

const FORGERIES: [fn(&mut Transition); 11] = [
    |it| *it.ledger.voters.change(it.ledger.head.position.index) = vec![PeerId(LIAR)],
    |it| it.expel(EpochKind::Removed, &[PeerId(9)], None, String::new()),
    |it| {
        let ledger = &mut *it.ledger;
        ledger.newest.index = ledger.index();
        ledger.stable = ledger.newest.clone();
        ledger.table = ledger.table.next(&vec![ledger.index(); ledger.roster.len()], None, ledger.age());
    },
    |it| it.ledger.stable.cut = ids(LIAR, 9).into(),
    |it| {
        for _ in 0..1000 {
            it.expel(EpochKind::Removed, &[PeerId(9)], None, "x".repeat(1024));
            it.readmit(PeerId(9));
        }
    },
    |it| {
        it.ledger
            .roster
            .change(PeerId(3), it.ledger.head.position.index)
            .set_profile(Profile { name: "forged".into(), ..profile(3) })
    },
    |it| it.ledger.settings.change(it.ledger.head.position.index).pinned = vec![PeerId(LIAR)],
    |it| it.record_claim(Claim::of_nothing(PeerId(0), 0, it.follows).closing("log", "other")),
    |it| {
        let index = it.ledger.index();
        it.ledger.decisions.remember(PeerId(0), Decision { index, results: vec![(1, Ok(()))] });
    },
    |it| it.ledger.head.age.seconds = u32::MAX,
    |it| _ = it.ledger.move_to(Position { term: 1 << 46, index: Index(1 << 31) }),
];

fn forgery(forge: fn(&mut Transition)) -> Ledger {
    let mut ledger = home();
    let follows = ledger.index();
    commit(&mut ledger, [1, 5], Record::Tick);
    forge(&mut Transition { ledger: &mut ledger, follows });
    ledger
}

#[test]
fn one_member_can_change_no_part_of_a_signed_ledger() {
    for (number, forge) in FORGERIES.into_iter().enumerate() {
        let mut ledger = forgery(forge);
        assert_eq!(heard(&home(), &ledger, LIAR), Err(BadUpdate::Fork), "under the true certificate: {number}");
        ledger.certificate = None;
        assert_eq!(heard(&home(), &ledger, LIAR), Err(BadUpdate::Fork), "under none: {number}");
        let own = witness(&ledger, LIAR, LIAR);
        let false_one = Signer { peer: PeerId(5), ..own };
        let mandates = [own, false_one].map(|by| Backing::Mandate(statement(&ledger, PeerId(LIAR)), by));
        for backing in [Backing::Nobody, Backing::Witness(own), Backing::Witness(false_one)].into_iter().chain(mandates)
        {
            sign_as(&mut ledger, LIAR, backing);
            assert_eq!(heard(&home(), &ledger, LIAR), Err(BadUpdate::Forged), "under its own: {number}");
            assert_eq!(Rule::TwoSignatures.dropped(|| heard(&home(), &ledger, LIAR)), Ok(true), "{number}");
        }
    }
    assert_eq!(heard(&home(), &forgery(|_| {}), LIAR), Ok(true));
}

#[test]
fn a_relay_cannot_commit_what_a_follower_has_signed_for_its_leader() {
    let mut ledger = forgery(|_| {});
    let seen = witness(&ledger, 5, 1);
    sign_as(&mut ledger, LIAR, Backing::Witness(seen));
    assert_eq!(heard(&home(), &ledger, LIAR), Err(BadUpdate::Forged));
}

#[test]
fn a_voter_that_was_left_alone_is_believed_until_the_reader_knows_of_later_voters() {
    let (ship, mut ledger) = (home(), home());
    while let Some(last) = ledger.voters().iter().rfind(|voter| voter.0 != 5).copied() {
        let voters = ledger.voters().iter().copied().filter(|&voter| voter != last).collect();
        commit(&mut ledger, [last.0, 5], Record::Voters(voters));
    }
    (0..2).for_each(|_| commit_alone(&mut ledger, 5, Record::Tick));
    let mut usurped = ledger.clone();
    commit_alone(&mut ledger, 5, Record::Voters(vec![PeerId(5), PeerId(1)]));
    assert_eq!([heard(&ship, &ledger, 5), heard(&usurped, &ledger, 5)], [Ok(true); 2]);

    let mandate = backing_when_alone(&usurped, PeerId(5));
    usurped = ledger.clone();
    usurped.record(0, Record::Voters(vec![PeerId(5)]));
    sign_as(&mut usurped, 5, mandate);
    assert_eq!([5, 3].map(|from| heard(&ledger, &usurped, from)), [Err(BadUpdate::Forged), Err(BadUpdate::Fork)]);
}

#[test]
fn a_revoked_key_is_no_witness() {
    let mut ledger = home();
    ledger.ask(0, 0, revoke(9));
    commit(&mut ledger, [1, 5], Record::Tick);
    let mut forged = ledger.clone();
    commit(&mut forged, [LIAR, 9], Record::Tick);
    assert_eq!(heard(&ledger, &forged, LIAR), Err(BadUpdate::Forged));
}

#[test]
#[should_panic(expected = "two thieves are the council")]
fn known_issue_two_members_can_forge_the_ledger_though_neither_has_a_seat() {
    let mut ledger = forgery(FORGERIES[0]);
    commit(&mut ledger, [LIAR, 9], Record::Tick);
    assert!(heard(&home(), &ledger, LIAR).is_err(), "two thieves are the council");
}

#[test]
fn a_certificate_is_saved_with_its_state_and_costs_135_bytes() {
    let (mut store, ledger) = (Store::open(Box::new(MemoryDisk::new())).unwrap(), home());
    SavedLedger::default().save(&mut store, &ledger);
    assert!(SavedLedger::open(&mut store).1.as_ref() == Some(&ledger));
    let bytes = |ledger: &Ledger| ledger.update_since(Index(1)).rest.len();
    assert_eq!(bytes(&ledger) - bytes(&Ledger { certificate: None, ..home() }), 135);
}
