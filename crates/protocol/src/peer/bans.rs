//! A thief cannot hold up its own revocation, as a leader, a voter or a relay.
//!
//! If a revocation stays undecided while its operator also asks to restore the council, that peer signs a [`Ban`].
//! That goes from neighbour to neighbour, and each stops
//! dealing with the thief. The council then sees it as absent. It goes on without it, or is restored.
//! Without that second order there is no ban, since an honest council may need the revoked peer to hand over its seat.
//!
//! A ban lapses by itself, and the next comes after a longer pause. The revoked peer may be running the ordinary program, and be
//! the only way between the others.
//!
//! Nor can it keep a voter from voting, by saying again and again that the voter has been reverted. A sound neighbour says
//! that once for each revert. One that repeats it is shunned by this peer alone, for twice as long each time.

use super::mail::{Addressee, Mail};
use crate::council::Council;
use crate::identity::{Key, PeerId, Secret};
use crate::ledger::{Ban, Ledger, Motion};
use crate::network::{Network, shun};
use crate::store::encode;
use crate::time::Time;
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// An honest leader hands over its seat, and is revoked, within this time. It doubles with each ban.
const TIME_TO_DECIDE: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: u32 = 6;
/// Enough to mend the tree, and then for an election or a restoration.
const LASTS: Duration = Duration::from_secs(300);
const REPEAT: Duration = Duration::from_secs(5);
const MOST_REMEMBERED: usize = 64;
/// For a neighbour's second word of a revert within a day.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub(super) struct Bans {
    /// Each with when it lapses. It is remembered beyond that, so that a neighbour's repeat does not renew it.
    heard: VecDeque<(Ban, Time)>,
    repeat_at: Option<Time>,
    /// When this peer's own revocation is overdue, and how many bans it has signed for it.
    overdue_at: Option<Time>,
    signed: u32,
    /// How often each neighbour has said that this peer was reverted, and until when it is shunned for that.
    accusers: BTreeMap<Key, (u32, Time)>,
}

impl Bans {
    pub fn note_word_of_revert(&mut self, now: Time, from: Key) {
        self.accusers.retain(|_, (_, until)| now < *until + DAY);
        let (count, until) = self.accusers.entry(from).or_default();
        let pause = count.checked_sub(1).map_or(Duration::ZERO, |it| FIRST_PAUSE * (1 << it.min(MAX_DOUBLINGS)));
        (*count, *until) = (*count + 1, now + pause);
        if !pause.is_zero() {
            self.repeat_at = Some(now);
        }
    }

    pub fn hear(&mut self, now: Time, ledger: &Ledger, bytes: &[u8]) {
        if let Ok(ban) = postcard::from_bytes::<Ban>(bytes)
            && self.heard.iter().all(|(known, _)| (known.by, known.nonce) != (ban.by, ban.nonce))
            && ban.is_genuine(ledger)
            && ban.is_open(ledger)
        {
            self.keep(now, ban);
        }
    }

    /// Signs a ban, if it is time for one.
    pub fn insist(
        &mut self,
        now: Time,
        me: PeerId,
        council: &Council,
        network: &Network,
        secret: &Secret,
        rng: &mut impl Rng,
    ) {
        let Some(ledger) = council.ledger().filter(|_| council.listening().is_some()) else {
            (self.overdue_at, self.signed) = (None, 0);
            return;
        };
        let revocations = council.pending().filter(|motion| matches!(motion, Motion::Revoke { .. }));
        let thieves = Vec::from_iter(revocations.flat_map(Motion::expels).copied().filter(|&peer| peer != me));
        if !thieves.iter().any(|&thief| network.contact().contains(thief)) {
            self.overdue_at = None;
        } else if now >= *self.overdue_at.get_or_insert(now + TIME_TO_DECIDE * (1 << self.signed.min(MAX_DOUBLINGS))) {
            (self.overdue_at, self.signed) = (Some(now + LASTS), self.signed + 1);
            self.keep(now, Ban::new(ledger, me, secret, thieves, rng.random()));
        }
    }

    /// Tells the network whom to shun, and the `neighbours` why.
    pub fn enforce(
        &mut self,
        now: Time,
        ledger: &Ledger,
        network: &mut Network,
        mail: &mut Mail,
        neighbours: impl Iterator<Item = PeerId>,
    ) {
        if self.repeat_at.take_if(|at| now >= *at).is_none() {
            return;
        }
        self.heard.retain(|(ban, _)| ban.is_open(ledger));
        let bans = Vec::from_iter(self.heard.iter().filter(|(_, until)| now < *until).map(|(ban, _)| ban));
        let accusers = Vec::from_iter(self.accusers.iter().filter(|(_, (_, until))| now < *until).map(|it| *it.0));
        shun(network, now, bans.iter().flat_map(|ban| ban.keys(ledger)).chain(accusers.iter().copied()).collect());
        for neighbour in neighbours {
            bans.iter().for_each(|ban| mail.send(network, Some(ledger), neighbour, Addressee::Bans, encode(ban)));
        }
        self.repeat_at = (!bans.is_empty() || !accusers.is_empty()).then_some(now + REPEAT);
    }

    pub fn deadline(&self) -> Time {
        self.repeat_at.into_iter().chain(self.overdue_at).min().unwrap_or(Time::NEVER)
    }

    fn keep(&mut self, now: Time, ban: Ban) {
        self.heard.truncate(MOST_REMEMBERED - 1);
        self.heard.push_front((ban, now + LASTS));
        self.repeat_at = Some(now);
    }
}
