//! Bytes that are signed or hashed, frozen as the first release made them.
//!
//! Voters are upgraded at different times, so one may apply an entry before its upgrade and another after. Both must come
//! to the same mark and seal, or they would take each other for a fork. And a warrant's signature is checked for good.
//! So if this fails, undo the change to the type. A new variant goes at the end of its enum, with an entry at the end here.

use super::*;
use crate::identity::Instance;
use crate::ledger::Rights;

/// Peer 5 claims nine ids, of which some had moved or were gone, and spares two targets in "log".
const CLAIM: &[u8] = &[
    5, 6, 99, 11, 5, 0, 0, 0, 0, 0, 80, 0, 160, 32, 2, 11, 5, 0, 0, 0, 0, 0, 80, 0, 160, 224, 0, 11, 5, 0, 0, 0, 0, 0,
    80, 0, 160, 32, 0, 1, 3, 1, 3, 108, 111, 103, 11, 5, 0, 0, 0, 0, 0, 96, 0, 160, 96, 0, 11, 5, 0, 0, 0, 0, 0, 80, 0,
    160, 160, 0, 0,
];

/// Applies an entry of every kind, and a motion of every kind with all its fields in use. Returns the mark after each,
/// which hashes the entry with its signatures.
fn live_through_everything(ledger: &mut Ledger) -> Vec<u32> {
    let (reason, some) = (|| "why".to_string(), |text: &str| Some(text.to_string()));
    let moved = |instance| Profile {
        address: some("far:1"),
        local_address: some("near:2"),
        down_kbit: 700,
        found_kbit: Some(88),
        instance,
        ..profile(2)
    };
    let claim = postcard::from_bytes(CLAIM).unwrap();
    let invitation = Motion::Invite {
        ticket: TICKET.into(),
        uses: 2,
        asked: Wall { unix_seconds: 3 },
        expires: Duration::new(100, 4),
        rights: Rights::Operate,
    };
    let motions = [
        (0, 0, invitation, Ok(())),
        (1, 1, joining(profile(30), TICKET), Ok(())),
        (2, 2, Motion::SetProfile(moved(Instance::Copy(77))), Ok(())),
        (2, 2, Motion::SetProfile(moved(Instance::Disputed)), Ok(())),
        (0, 0, Motion::Remove { peers: vec![PeerId(4), PeerId(6)], reason: reason() }, Ok(())),
        (1, 4, Motion::Return { epoch: 9 }, Ok(())),
        (0, 0, Motion::Retire { peers: vec![PeerId(6)], reason: reason() }, Ok(())),
        (0, 0, Motion::Revoke { peers: vec![PeerId(7)], reason: reason() }, Ok(())),
        (0, 0, Motion::SetVoters(vec![PeerId(0), PeerId(1), PeerId(3)]), Ok(())),
        (0, 0, Motion::SetPolicy(Policy::NEVER_REMOVE), Ok(())),
        (5, 5, Motion::Claim(claim), Ok(())),
        (0, 0, Motion::GiveUp { doc: "log".into(), read: Index(2) }, Ok(())),
        (0, 0, Motion::Restore { reason: reason() }, Err(Denial::CouncilAlive)),
    ];
    let records: [fn(&Ledger) -> Record; 8] = [
        |_| Record::ForTests,
        |_| Record::Tick,
        |ledger| ledger.all_in(&ids(6, 10)),
        |ledger| ledger.all_in(&ids(6, 300)),
        |ledger| Record::Voters(ledger.voters().iter().copied().filter(|voter| voter.0 != 5).collect()),
        |_| Record::Review,
        |_| Record::CatchingUp(vec![PeerId(4)]),
        |ledger| Record::WriteOff { after: ledger.newest.index, ids: ids(6, 300) },
    ];
    let (mut marks, mark) = (Vec::new(), |ledger: &Ledger| u32::from_be_bytes(*ledger.marks.last().unwrap()));
    for record in records {
        ledger.record(1, record(ledger));
        marks.push(mark(ledger));
    }
    for (from, on_behalf_of, motion, decision) in motions {
        assert_eq!(ledger.ask(from, on_behalf_of, motion.clone()), Some(decision), "{motion:?}");
        marks.push(mark(ledger));
    }
    marks
}

#[test]
fn entries_signatures_and_seals_are_those_of_the_first_release() {
    let mut ledger = found(25);
    let marks = live_through_everything(&mut ledger);
    let seals = Vec::from_iter(ledger.history.iter().map(|epoch| epoch.seal));
    assert_eq!(
        marks,
        [
            0xe452a93c, 0xb86120f9, 0xc2efed6d, 0xa3dcfa83, 0xc0a3f35a, 0x64e1b202, 0x819ca30b, 0x1966c904, 0x46e4f009,
            0xb5452b5a, 0xe148e7ed, 0x700d76ea, 0xfc27ae97, 0x381dd5ff, 0x359c8d57, 0xbb166934, 0xa5ec1aa6, 0xa2674c39,
            0x8a2b32db, 0xf8fd51e1, 0xd9afeb39
        ]
    );
    assert_eq!(
        seals,
        [
            0xcdc8487f3ac2fe0d,
            0x5cf0e473cc60c302,
            0xc62305a882c04170,
            0x9e27ae6d2c4dea5d,
            0x3ee04bf40cd82593,
            0x7edf1aace45e6f0a,
            0xef8956bd736d0e6f
        ]
    );
}
