//! What a member with a changed program can make of its own key, and of all the signatures that it has seen.
//!
//! These ledgers have no certificate, so all this holds even against a liar that can have any state signed.

use super::super::motion::Decision;
use super::super::transition::Transition;
use super::super::warrant::{Ticket, Warrant};
use super::*;
use std::sync::Arc;

const LIAR: u16 = 7;

/// Peer 0 is the only operator. It has removed peer 8, retired peer 9, and let peer 10 in with a ticket for one.
fn home() -> Ledger {
    let mut ledger = found(10);
    let retire = Motion::Retire { peers: vec![PeerId(9)], reason: String::new() };
    for motion in [remove(8), retire, invite(1), joining(profile(10), TICKET), invite_with(OTHER, 1)] {
        assert_eq!(ledger.ask(0, 0, motion), Some(Ok(())));
    }
    ledger
}

/// The warrant of the first such epoch.
fn seen(it: &Transition, event: EpochKind) -> Warrant {
    *it.ledger.history.iter().find(|epoch| epoch.event == event).unwrap().warrant.clone().unwrap()
}

fn in_the_operators_name(ledger: &Ledger, motion: Motion) -> SignedMotion {
    ledger.sign(0, 0, motion).signed(&secret(LIAR), ledger)
}

fn admit(it: &mut Transition, order: SignedMotion, proof: TicketProof, rights: Rights) {
    let peer = it.enrol(profile(77), rights);
    it.begin_epoch(EpochKind::Joined, vec![peer], Some(Warrant { order, handover: Some(proof.signature) }), "".into());
}

fn proof(invitation: Invitation, newcomer: u16) -> TicketProof {
    TicketProof::new(invitation, &profile(newcomer).key)
}

fn open_invite(it: &Transition) -> SignedMotion {
    it.ledger.settings.value.tickets[0].invite.clone()
}

/// The liar takes the only seat too, since a ledger in which a voter is no member is refused for that.
fn expel(it: &mut Transition, event: EpochKind, peer: u16, order: Option<SignedMotion>) {
    *it.ledger.voters.change(it.ledger.head.position.index) = vec![PeerId(LIAR)];
    it.begin_epoch(event, vec![PeerId(peer)], order.map(Warrant::from), String::new());
}

/// What a peer that has read all of `ledger`, and one that has read nothing, make of it as `forge` continues it.
fn heard(ledger: &Ledger, forge: impl FnOnce(&mut Transition)) -> [Result<bool, BadUpdate>; 2] {
    let mut forgery = ledger.clone();
    forgery.record(0, Record::Tick);
    forge(&mut Transition { ledger: &mut forgery, follows: ledger.index() });
    [ledger.clone(), Ledger::default()].map(|mut it| it.hear(&forgery.update_since(it.index()), passage(LIAR, 1)))
}

#[test]
fn no_forged_ledger_admits_or_appoints_anyone() {
    let forgeries: [fn(&mut Transition); 9] = [
        |it| {
            let peer = it.enrol(profile(77), Rights::Write);
            it.begin_epoch(EpochKind::Joined, vec![peer], None, String::new());
        },
        |it| admit(it, it.ledger.sign(LIAR, LIAR, invite_with(OTHER, 1)), proof(OTHER, 77), Rights::Write),
        |it| admit(it, in_the_operators_name(it.ledger, invite_with(OTHER, 1)), proof(OTHER, 77), Rights::Write),
        // It holds the secret of a ticket that is used up, or of one for an ordinary member.
        |it| admit(it, seen(it, EpochKind::Joined).order, proof(TICKET, 77), Rights::Write),
        |it| admit(it, open_invite(it), proof(OTHER, 77), Rights::Operate),
        |it| admit(it, open_invite(it), proof(OTHER, 77), Rights::Read),
        // It has only been a newcomer's host.
        |it| admit(it, open_invite(it), proof(OTHER, 78), Rights::Write),
        |it| admit(it, open_invite(it), proof(TICKET, 77), Rights::Write),
        |it| {
            let peers = [77, 78].map(|number| it.enrol(profile(number), Rights::Write)).to_vec();
            let warrant = Warrant { order: open_invite(it), handover: Some(proof(OTHER, 77).signature) };
            it.begin_epoch(EpochKind::Joined, peers, Some(warrant), String::new());
        },
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        assert_eq!(heard(&home(), forge), [Err(BadUpdate::Forged); 2], "forgery {number}");
    }
    assert_eq!(heard(&home(), |it| admit(it, open_invite(it), proof(OTHER, 77), Rights::Write)), [Ok(true); 2]);
}

#[test]
fn no_forged_ledger_retires_or_revokes_anyone_or_restores_the_council() {
    let forgeries: [fn(&mut Transition); 9] = [
        |it| expel(it, EpochKind::Revoked, 6, None),
        |it| expel(it, EpochKind::Retired, 6, None),
        |it| expel(it, EpochKind::Restored, 6, None),
        |it| expel(it, EpochKind::Revoked, 6, Some(it.ledger.sign(LIAR, LIAR, revoke(6)))),
        |it| expel(it, EpochKind::Revoked, 6, Some(in_the_operators_name(it.ledger, revoke(6)))),
        // True signatures, for a lesser thing or for another peer.
        |it| expel(it, EpochKind::Revoked, 8, Some(seen(it, EpochKind::Removed).order)),
        |it| expel(it, EpochKind::Retired, 6, Some(seen(it, EpochKind::Retired).order)),
        |it| expel(it, EpochKind::Revoked, 6, Some(SignedMotion { motion: revoke(6), ..open_invite(it) })),
        // The council had refused this one.
        |it| expel(it, EpochKind::Revoked, 0, Some(it.ledger.sign(0, 0, revoke(0)))),
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        assert_eq!(heard(&home(), forge), [Err(BadUpdate::Forged); 2], "forgery {number}");
    }
    assert_eq!(
        heard(&home(), |it| expel(it, EpochKind::Revoked, 6, Some(it.ledger.sign(0, 0, revoke(6))))),
        [Ok(true); 2]
    );
}

#[test]
fn a_revoked_operators_signature_is_void() {
    let members = (0..10).map(|number| Founder { profile: profile(number), operator: number < 3 }).collect();
    let mut ledger = Ledger::found(1, members, Policy::default(), Version::default(), Wall::default());
    ledger.record(0, Record::Voters(Vec::from_iter(ledger.voters().iter().copied().filter(|it| it.0 != 2))));
    assert_eq!(ledger.ask(0, 0, revoke(2)), Some(Ok(())));
    let forgeries: [fn(&mut Transition); 2] = [
        |it| expel(it, EpochKind::Revoked, 8, Some(it.ledger.sign(2, 2, revoke(8)))),
        |it| admit(it, it.ledger.sign(2, 2, invite(1)), proof(TICKET, 77), Rights::Write),
    ];
    forgeries.into_iter().for_each(|forge| assert_eq!(heard(&ledger, forge), [Err(BadUpdate::Forged); 2]));
}

#[test]
fn a_ticket_that_has_expired_or_was_signed_after_a_retirement_is_refused_by_all_who_have_heard() {
    let members = (0..10).map(|number| Founder { profile: profile(number), operator: number < 4 }).collect();
    let mut ledger = Ledger::found(1, members, Policy::default(), Version::default(), Wall::default());
    let (expired, late) = (ledger.sign(0, 0, invite(1)), ledger.sign(3, 3, invite(1)));
    ledger.ask(0, 0, invite(1));
    ledger.record(101, Record::Tick);
    ledger.ask(3, 3, invite_with(OTHER, 1));
    assert_eq!(ledger.ask(0, 0, Motion::Retire { peers: vec![PeerId(3)], reason: String::new() }), Some(Ok(())));
    for order in [expired, late, ledger.sign(3, 3, invite(1))] {
        assert_eq!(
            heard(&ledger, |it| admit(it, order.clone(), proof(TICKET, 77), Rights::Write))[0],
            Err(BadUpdate::Fork)
        );
        // Nor can one forged ledger put it among the tickets, for the next to use.
        let plant = |it: &mut Transition| {
            let tickets = &mut it.ledger.settings.change(it.ledger.head.position.index).tickets;
            tickets.push(Ticket { invite: order, ..tickets[0] });
        };
        assert_eq!(heard(&ledger, plant)[0], Err(BadUpdate::Fork));
    }
    assert_eq!(heard(&ledger, |it| admit(it, open_invite(it), proof(OTHER, 77), Rights::Write)), [Ok(true); 2]);
}

/// The ledger of a peer that has believed one more entry, and what the liar made of that.
fn misled(ledger: &Ledger, forge: impl FnOnce(&mut Ledger)) -> Ledger {
    let (mut reader, mut forgery) = (ledger.clone(), ledger.clone());
    forgery.record(0, Record::Tick);
    forge(&mut forgery);
    assert_eq!(reader.hear(&forgery.update_since(Index(0)), passage(LIAR, 1)), Ok(true));
    reader
}

#[test]
fn a_withdrawn_order_is_void_once_its_operator_has_had_another_decided() {
    let mut ledger = home();
    let withdrawn = ledger.sign(0, 0, revoke(6));
    assert_eq!(ledger.ask(0, 0, invite(1)), Some(Ok(())));
    let ledger =
        misled(&ledger, |it| Arc::make_mut(&mut it.decisions.value).get_mut(&PeerId(0)).unwrap().index = Index(1));
    assert_eq!(heard(&ledger, |it| expel(it, EpochKind::Revoked, 6, Some(withdrawn)))[0], Err(BadUpdate::Fork));
}

#[test]
fn no_forged_ledger_makes_a_peer_forget_who_had_a_name_or_was_at_a_site() {
    let rename = |name: &'static str| {
        move |it: &mut Ledger| {
            let line = it.roster.change(PeerId(LIAR), it.head.position.index);
            (line.profile.name, line.profile.site) = (name.into(), name.into());
            (line.former_names, line.former_sites) = Default::default();
        }
    };
    let ledger = misled(&misled(&home(), rename("first")), rename("second"));
    let (line, true_one) = (ledger.roster.get(PeerId(LIAR)).unwrap(), profile(LIAR));
    assert!(line.was_ever_called(&true_one.name) && line.was_ever_at(&true_one.site));
}

#[test]
fn no_forged_ledger_dates_anything_ahead() {
    const AHEAD: Index = Index(1 << 46);
    let forgeries: [fn(&mut Transition); 6] = [
        // No batch of the operator's would ever be heard.
        |it| it.ledger.roster.change(PeerId(0), it.ledger.head.position.index).admitted = AHEAD,
        // No true epoch could follow.
        |it| {
            let now = std::mem::replace(&mut it.ledger.head.position.index, AHEAD);
            it.begin_epoch(EpochKind::Returned, Vec::new(), None, String::new());
            it.ledger.head.position.index = now;
        },
        // Cleanup would never wait for anyone again, or no vote count, or no lone voter be spared.
        |it| {
            it.ledger.newest.index = it.ledger.index();
            it.ledger.table = it.ledger.table.next(&[AHEAD; 11], None, it.ledger.age());
        },
        |it| it.ledger.head.stable_advanced = AHEAD,
        |it| it.ledger.head.cut_alone = AHEAD,
        |it| it.ledger.head.cut_at_one_site = AHEAD,
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        assert_eq!(heard(&home(), forge), [Err(BadUpdate::Malformed); 2], "forgery {number}");
    }
}

#[test]
fn a_council_that_a_liar_has_brought_to_its_last_index_is_not_taken_for_a_forger() {
    let mut ledger = misled(&home(), |it| it.apply(Position { term: 1, index: Index((1 << 32) - 1) }, None));
    let mut ship = ledger.clone();
    ledger.record(0, Record::Tick);
    assert_eq!(ship.hear(&ledger.update_since(ship.index()), passage(0, 1)), Err(BadUpdate::Malformed));
}

/// Status names whoever sends a forgery, so an honest peer's ledger must never pass for one.
#[test]
fn a_misled_ship_does_not_take_the_true_ledger_for_a_forgery() {
    let lies: [(fn(&mut Ledger), _); 2] = [
        (|it| *it.voters.change(it.head.position.index) = vec![PeerId(LIAR)], Ok(true)),
        (|it| it.settings.change(it.head.position.index).tickets.clear(), Err(BadUpdate::Fork)),
    ];
    for (lie, outcome) in lies {
        let mut ledger = home();
        let mut ship = misled(&ledger, lie);
        ledger.record(0, Record::Tick);
        for motion in [remove(LIAR), joining(profile(11), OTHER)] {
            assert_eq!(ledger.ask(0, 0, motion), Some(Ok(())));
        }
        assert_eq!(ship.hear(&ledger.update_since(ship.index()), passage(0, 1)), outcome);
    }
}

#[test]
fn a_signature_counts_in_one_fleet_and_against_the_keys_that_its_maker_meant() {
    let [mut ours, mut theirs] = [found(10), found(10)];
    for (ledger, newcomer) in [(&mut ours, 10), (&mut theirs, 11)] {
        ledger.ask(0, 0, invite(1));
        ledger.join(newcomer);
    }
    for order in [theirs.sign(0, 0, revoke(10)), Ledger { fleet: 2, ..ours.clone() }.sign(0, 0, revoke(10))] {
        assert_eq!(heard(&ours, |it| expel(it, EpochKind::Revoked, 10, Some(order))), [Err(BadUpdate::Forged); 2]);
    }
}

#[test]
fn a_forged_or_repeated_motion_changes_nothing_not_even_the_senders_last_decision() {
    let mut ledger = found(10);
    let old = ledger.sign(0, 0, remove(8));
    ledger.ask(0, 0, remove(8));
    assert_eq!(ledger.ask(1, 8, Motion::Return { epoch: ledger.epoch() }), Some(Ok(())));
    let (from, now) = (PeerId(0), ledger.index());
    let batches = [
        (now, vec![in_the_operators_name(&ledger, revoke(8))]),
        (now, vec![ledger.sign(LIAR, 0, revoke(8))]),
        (now, vec![SignedMotion { read: now, ..old.clone() }]),
        (now, vec![old.clone()]),
        (old.read, vec![old]),
        (now, vec![ledger.sign(0, 0, remove(8)); 2]),
        (now, Vec::new()),
    ];
    for (number, (read, motions)) in batches.into_iter().enumerate() {
        let mut after = ledger.clone();
        after.record(0, Record::MotionBatch(MotionBatch { from, read, motions }));
        assert_eq!((&after.history, &after.decisions), (&ledger.history, &ledger.decisions), "batch {number}");
    }
}

/// Or the council would write an epoch that every reader refuses.
#[test]
fn a_ticket_that_was_planted_in_the_councils_settings_admits_nobody() {
    let ledger = home();
    let used = ledger.history.last().unwrap().warrant.clone().unwrap().order;
    for invite in [in_the_operators_name(&ledger, invite(9)), ledger.sign(LIAR, LIAR, invite(9)), used] {
        let mut ledger = ledger.clone();
        let expires = (Wall { unix_seconds: u64::MAX }, Age { seconds: u32::MAX });
        ledger.settings.value.tickets.push(Ticket { invite, expires });
        assert_eq!(ledger.join(77), Some(Err(Denial::BadTicket)));
    }
}

#[test]
fn a_forged_decision_does_not_pass_for_a_revocation() {
    let mut ledger = home();
    assert!(!ledger.bears_out(&revoke(8)) && !ledger.bears_out(&revoke(9)));
    assert_eq!(ledger.ask(0, 0, revoke(9)), Some(Ok(())));
    assert!(ledger.bears_out(&revoke(9)));
}

#[test]
fn what_the_warrants_cost() {
    let mut ledger = found(1);
    for number in 1..600_u16 {
        let invitation = Invitation(*secret(number).0.first_chunk().unwrap());
        ledger.ask(0, 0, invite_with(invitation, 1));
        assert_eq!(ledger.ask(0, 0, joining(profile(number), invitation)), Some(Ok(())));
    }
    let (whole, began) = (ledger.update_since(Index(0)), std::time::Instant::now());
    assert_eq!(Ledger::default().hear(&whole, passage(0, 1)), Ok(true));
    let warrants: usize = ledger.history.iter().map(|epoch| encode(&epoch.warrant).len()).sum();
    println!("600 peers: {} bytes, {warrants} of them warrants, read in {:?}", whole.rest.len(), began.elapsed());
    assert!(warrants < 600 * 200);
}

/// Peers 10 and on have joined, each invited by the one before. Returns the ledger as it was after each.
fn generations(count: u16, rights: Rights) -> Vec<Ledger> {
    let mut ledgers = vec![found(10)];
    for number in 10..10 + count {
        let (mut ledger, invitation) = (ledgers.last().unwrap().clone(), Invitation([number as u8; 16]));
        let (by, mut motion) = (if number == 10 { 0 } else { number - 1 }, invite_with(invitation, 1));
        if let Motion::Invite { rights: appoints, expires, .. } = &mut motion {
            (*appoints, *expires) = (rights, Duration::from_secs(30 * 86_400));
        }
        assert_eq!([motion, joining(profile(number), invitation)].map(|it| ledger.ask(by, by, it)), [Some(Ok(())); 2]);
        ledgers.push(ledger);
    }
    ledgers
}

fn is_recognised(ship: &Ledger, home: &Ledger, of: u16, by: u16) -> bool {
    Credentials::of(home, &profile(of).key).since(ship.epoch()).is_some_and(|it| it.prove(ship, &profile(by).key))
}

#[test]
fn credentials_lead_from_an_old_roster_through_five_operators_and_fit_in_a_packet() {
    let ledgers = generations(6, Rights::Operate);
    assert!(ledgers[1..6].iter().all(|ship| is_recognised(ship, &ledgers[6], 15, 15)));
    assert!(!is_recognised(&ledgers[1], &ledgers[6], 15, 77), "they are of no use to another key");
    let bytes = encode(&Credentials::of(&ledgers[6], &profile(15).key)).len();
    assert!(bytes + 5 * 10 < crate::network::MAX_PACKET_BYTES, "{bytes}, and each has numbers that may grow");
}

#[test]
#[should_panic(expected = "it stays a stranger")]
fn known_issue_credentials_do_not_lead_through_six_operators() {
    let ledgers = generations(6, Rights::Operate);
    assert!(is_recognised(&ledgers[0], &ledgers[6], 15, 15), "it stays a stranger");
}

#[test]
fn no_credentials_pass_that_no_operator_in_office_stands_behind() {
    let ship = generations(1, Rights::Write).pop().unwrap();
    let passes = |ship: &Ledger, order: SignedMotion, invitation| {
        let mut forgery = ship.clone();
        forgery.record(0, Record::Tick);
        admit(
            &mut Transition { ledger: &mut forgery, follows: ship.index() },
            order,
            proof(invitation, 77),
            Rights::Write,
        );
        is_recognised(ship, &forgery, 77, 77)
    };
    assert!(passes(&ship, ship.sign(0, 0, invite(1)), TICKET));
    assert!(!passes(&ship, ship.sign(LIAR, LIAR, invite(1)), TICKET));
    assert!(!passes(&ship, in_the_operators_name(&ship, invite(1)), TICKET));
    assert!(!passes(&ship, ship.history[1].warrant.clone().unwrap().order, Invitation([10; 16])), "used up");
    for expulsion in [revoke(10), Motion::Retire { peers: vec![PeerId(10)], reason: String::new() }] {
        let mut ship = generations(1, Rights::Operate).pop().unwrap();
        assert_eq!(ship.ask(0, 0, expulsion), Some(Ok(())));
        assert!(!passes(&ship, ship.sign(10, 10, invite(1)), TICKET));
    }

    // An ordinary member that the ship has not heard of cannot vouch for another.
    let mut forgery = ship.clone();
    let order = ship.sign(10, 10, invite(1));
    admit(&mut Transition { ledger: &mut forgery, follows: ship.index() }, order, proof(TICKET, 77), Rights::Write);
    assert!(is_recognised(&found(10), &forgery, 10, 10) && !is_recognised(&found(10), &forgery, 77, 77));
}

#[test]
fn a_ledger_is_not_taken_from_a_key_that_it_does_not_admit() {
    let update = home().update_since(Index(0));
    assert_eq!(found(10).hear(&update, passage(77, 1)), Err(BadUpdate::Forged));
    assert_eq!(found(10).hear(&update, passage(10, 1)), Ok(true));
}

#[test]
fn however_far_a_forged_ledger_jumps_an_operator_can_restore_the_council() {
    let places = (30..=48).flat_map(|bits| [(1 << bits) - 1, (1 << bits) + (1 << 40) - 1]);
    let mut taken = 0;
    for position in
        places.flat_map(|far| [(far, 99), (2, far)]).map(|(term, index)| Position { term, index: Index(index) })
    {
        let (mut ledger, mut forgery) = (home(), home());
        forgery.apply(position, None);
        taken += usize::from(ledger.hear(&forgery.update_since(ledger.index()), passage(LIAR, 0)).is_ok());
        let (mut ship, order) = (ledger.clone(), ledger.sign(0, 0, Motion::Restore { reason: String::new() }));
        ledger.restore(order, 1 << 25, Age::default(), Wall::default());
        assert_eq!(ship.hear(&ledger.update_since(ship.index()), passage(0, 1)), Ok(true), "{position:?}");
    }
    assert!(taken > 30);
}

#[test]
fn a_restoration_is_not_taken_twice() {
    let (mut ledger, restore) =
        (home(), |ledger: &mut Ledger, order| ledger.restore(order, 1 << 24, Age::default(), Wall::default()));
    let order = ledger.sign(0, 0, Motion::Restore { reason: String::new() });
    restore(&mut ledger, order.clone());
    let mut forgery = ledger.clone();
    restore(&mut forgery, order);
    assert_eq!(ledger.hear(&forgery.update_since(ledger.index()), passage(LIAR, 1)), Err(BadUpdate::Forged));
}

/// Removes a peer and admits it again, for which no warrant is needed.
fn blink(it: &mut Transition, reason: String) {
    it.begin_epoch(EpochKind::Removed, vec![PeerId(6)], None, reason);
    it.readmit(PeerId(6));
}

#[test]
fn no_forged_ledger_dates_an_epoch_or_its_lines_back() {
    let forgeries: [fn(&mut Transition); 4] = [
        |it| _ = it.ledger.roster.change(PeerId(6), Index(1)),
        // Later than what the reader has read, but not than what its neighbour may have.
        |it| _ = it.ledger.roster.change(PeerId(6), Index(it.follows.0 + 1)),
        |it| it.ledger.roster.change(PeerId(6), it.ledger.head.position.index).admitted = Index(1),
        |it| {
            it.follows = it.ledger.index();
            blink(it, String::new());
        },
    ];
    let hear = |forge: fn(&mut Transition)| {
        let (mut reader, mut forgery) = (home(), home());
        (0..2).for_each(|_| forgery.record(0, Record::Tick));
        let it = &mut Transition { ledger: &mut forgery, follows: reader.index() };
        blink(it, String::new());
        forge(it);
        reader.hear(&forgery.update_since(Index(0)), passage(LIAR, 1))
    };
    for (number, forge) in forgeries.into_iter().enumerate() {
        assert_eq!(hear(forge), Err(BadUpdate::Forged), "forgery {number}");
    }
    assert_eq!(hear(|_| {}), Ok(true));
}

/// A peer saves and passes on only what is dated after the last that it did, so it must take nothing else.
#[test]
fn whatever_a_peer_takes_of_a_ledger_that_is_dated_back_it_can_pass_on() {
    let forgeries: [fn(&mut Ledger); 7] = [
        |it| it.roster.change(PeerId(9), Index(1)).profile.name = "other".into(),
        |it| *it.voters.change(Index(1)) = vec![PeerId(LIAR)],
        |it| it.settings.change(Index(1)).tickets.clear(),
        |it| it.decisions.remember(PeerId(5), Decision { index: Index(2), results: Vec::new() }),
        |it| it.table = it.table.next(&[Index(0); 11], None, it.age()),
        |it| (it.newest.index, it.table) = (Index(2), it.table.next(&[Index(2); 11], None, it.age())),
        |it| it.newest.cut = Version::from_iter([Span::new(PeerId(LIAR).stream(0), 0..9)]).into(),
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        let [mut reader, mut neighbour, mut forgery] = [home(), home(), home()];
        forgery.record(0, Record::Tick);
        forge(&mut forgery);
        let heard = reader.hear(&forgery.update_since(Index(0)), passage(LIAR, 1));
        assert_eq!(heard, if number < 5 { Ok(true) } else { Err(BadUpdate::Fork) }, "forgery {number}");
        assert!(neighbour.hear(&reader.update_since(neighbour.index()), passage(1, 2)).is_ok(), "forgery {number}");
        assert!(neighbour == reader, "forgery {number}");
    }
}

#[test]
fn a_ledger_whose_stable_cut_a_liar_has_changed_is_saved_as_it_is() {
    let (mut store, mut saved) = (Store::open(Box::new(MemoryDisk::new())).unwrap(), SavedLedger::default());
    saved.save(&mut store, &home());
    let cut = Version::from_iter([Span::new(PeerId(LIAR).stream(0), 0..9)]);
    let ledger = misled(&home(), |it| it.stable.cut = cut.into());
    saved.save(&mut store, &ledger);
    assert!(SavedLedger::open(&mut store).1 == Some(ledger));
}

#[test]
fn no_forged_epoch_has_a_longer_reason_than_an_operator_may_give() {
    assert_eq!(heard(&home(), |it| blink(it, "x".repeat(1024))), [Ok(true); 2]);
    assert_eq!(heard(&home(), |it| blink(it, "x".repeat(1025))), [Err(BadUpdate::Forged); 2]);
}
