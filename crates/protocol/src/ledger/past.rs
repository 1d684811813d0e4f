//! A ledger that is founded old, so that a run of minutes can show what years of service cost.

use super::checkpoint::Checkpoint;
use super::claim::Claim;
use super::epoch::EpochKind;
use super::motion::{Decision, Motion};
use super::position::{Age, Position};
use super::roster::Rights;
use super::state::Ledger;
use super::table::AckTable;
use super::ticket::TicketProof;
use super::transition::Transition;
use super::warrant::{SignedMotion, Warrant};
use crate::change::Index;
use crate::identity::{Invitation, PeerId, Profile, Secret};
use crate::time::Wall;
use driftline_text::{StreamId, Version};
use std::sync::Arc;
use std::time::Duration;

const DAY_SECONDS: u64 = 86_400;
/// One for each checkpoint.
const ENTRIES_A_DAY: u64 = 2880;

/// Something that began epochs.
#[derive(Clone)]
pub enum PastEvent {
    /// The policy removed this member. It returned, and claimed these ids.
    Return(PeerId, Version),
    /// This peer joined, and was retired.
    Retirement(Profile),
}

/// What a ledger has lived through.
#[derive(Clone)]
pub struct LedgerPast {
    /// Its age.
    pub days: u32,
    /// Spread evenly over those days, and over the streams of the first cut.
    pub events: Vec<PastEvent>,
    /// That of the first member, who must be an operator.
    pub secret: Secret,
}

/// For one that has just been founded. It ends as it began: with one checkpoint, which all have acknowledged.
pub(crate) fn live_through(ledger: &mut Ledger, past: &LedgerPast) {
    let (cut, today, days) = (ledger.newest.cut.clone(), ledger.wall(), u64::from(past.days));
    let count = past.events.len() as u64 + 1;
    for (number, event) in (1..).zip(&past.events) {
        pass_time(ledger, days * DAY_SECONDS * number / count, days, today);
        let last = cut.nth_stream((cut.stream_count() as u64 * number / count) as usize).map(|it| it.0);
        let then = Arc::new(cut.within(&(StreamId(0)..=last.unwrap_or(StreamId(0)))));
        (ledger.newest.cut, ledger.stable.cut) = (then.clone(), then);
        match event {
            PastEvent::Return(peer, ids) => remove_and_readmit(ledger, *peer, ids),
            PastEvent::Retirement(profile) => admit_and_retire(ledger, profile, &past.secret),
        }
    }
    pass_time(ledger, days * DAY_SECONDS, days, today);
    let index = next_entry(ledger).ledger.index();
    let rows = Vec::from_iter(ledger.roster.iter().map(|peer| if peer.is_member() { index } else { Index(0) }));
    ledger.table = AckTable::default().next(&rows, Some(index), ledger.age());
    ledger.newest = Checkpoint { index, cut };
    (ledger.stable, ledger.head.stable_advanced) = (ledger.newest.clone(), index);
    ledger.derive();
}

/// Until it is so many seconds old, of `days` in all. Each day has a new leader.
fn pass_time(ledger: &mut Ledger, seconds: u64, days: u64, today: Wall) {
    while ledger.position().term <= seconds / DAY_SECONDS {
        let Position { term, index } = ledger.position();
        ledger.move_to(Position { term: term + 1, index: Index(index.0 + ENTRIES_A_DAY) });
    }
    ledger.head.age = Age::default().after(Duration::from_secs(seconds));
    ledger.head.wall = Wall { unix_seconds: today.unix_seconds.saturating_sub(days * DAY_SECONDS - seconds) };
}

fn next_entry(ledger: &mut Ledger) -> Transition<'_> {
    let follows = ledger.move_to(Position { index: Index(ledger.index().0 + 1), ..ledger.position() });
    Transition { ledger, follows }
}

fn remove_and_readmit(ledger: &mut Ledger, peer: PeerId, ids: &Version) {
    next_entry(ledger).expel(EpochKind::Removed, &[peer], None, "silent for 168 hours".into());
    next_entry(ledger).readmit(peer);
    let claim = Claim { ids: ids.clone(), ..Claim::of_nothing(peer, u64::MAX - ledger.index().0, ledger.index()) };
    next_entry(ledger).record_claim(claim);
    let index = ledger.index();
    ledger.decisions.remember(peer, Decision { index, results: vec![(u32::MAX, Ok(()))] });
}

fn admit_and_retire(ledger: &mut Ledger, profile: &Profile, secret: &Secret) {
    let sign = |ledger: &Ledger, motion| {
        let (from, read, signature) = (PeerId(0), ledger.index(), Default::default());
        SignedMotion { from, read, token: u32::MAX, on_behalf_of: from, motion, signature }.signed(secret, ledger)
    };
    let invitation = Invitation(*profile.key.0.first_chunk().expect("a key is as long"));
    let (ticket, expires) = (invitation.into(), Duration::from_secs(DAY_SECONDS));
    let order = sign(ledger, Motion::Invite { ticket, uses: 1, asked: ledger.wall(), expires, rights: Rights::Write });
    let warrant = Warrant { order, handover: Some(TicketProof::new(invitation, &profile.key).signature) };
    let mut joining = next_entry(ledger);
    let peer = joining.enrol(profile.clone(), Rights::Write);
    joining.begin_epoch(EpochKind::Joined, vec![peer], Some(warrant), String::new());

    let order = sign(ledger, Motion::Retire { peers: vec![peer], reason: "replaced".into() });
    next_entry(ledger).expel(EpochKind::Retired, &[peer], Some(&order), "replaced".into());
}
