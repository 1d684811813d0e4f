//! Whether an honest council could have made the roster that a neighbour brings.
//!
//! Each admission, retirement, revocation and restoration must have an operator's warrant. A return, and a removal by the
//! policy, need none: a removed peer returns by itself.
//!
//! All else can be made up, also by a retired or revoked key for a ship that has not heard. If that leaves its expulsion out
//! or changes it, the seals differ, and all who have heard refuse the ship's ledger as a fork. If it has the expulsion,
//! nothing can undo that, and the ship takes nothing from the key.

use super::epoch::{Epoch, EpochKind};
use super::motion::Motion;
use super::permission::MAX_REASON_BYTES;
use super::position::Position;
use super::roster::{Member, Standing};
use super::state::{Ledger, warrants_of};
use super::warrant::Keys;
use crate::change::Index;
use crate::identity::{Key, PeerId};
use std::collections::{BTreeMap, BTreeSet};

/// The two ends of the link that an update has crossed.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    pub from: Key,
    pub to: Key,
    /// The sender is believed even if no roster has it.
    pub is_contact: bool,
}

/// A ledger, and what an update would add to it.
pub(super) struct Succession<'a> {
    pub ledger: &'a Ledger,
    pub fleet: u64,
    pub position: Position,
    /// Those that the ledger lacks.
    pub epochs: &'a [Epoch],
    pub lines: BTreeMap<PeerId, &'a Member>,
    pub voters: &'a [PeerId],
}

/// Those that the new epochs have given so far, each with the number of its epoch.
type Standings = BTreeMap<PeerId, (Standing, u64)>;

impl Keys for Succession<'_> {
    fn fleet(&self) -> u64 {
        self.fleet
    }

    fn key_of(&self, peer: PeerId) -> Option<Key> {
        Some(self.line(peer)?.profile.key)
    }
}

impl Succession<'_> {
    pub fn is_lawful(&self, reader: &Key) -> bool {
        let Some(standings) = self.replay(reader) else { return false };
        let follows_epochs = |&id: &PeerId| {
            let given = standings.get(&id).copied().or_else(|| self.standing_before(id));
            self.line(id).is_some_and(|line| given == Some((line.standing, line.epoch)))
        };
        let mut new_keys = BTreeSet::new();
        let is_the_same_peer = |line: &Member| match self.ledger.roster.get(line.id) {
            Some(old) => (old.profile.key, old.rights) == (line.profile.key, line.rights),
            None => self.ledger.roster.by_key(&line.profile.key).is_none() && new_keys.insert(line.profile.key),
        };
        self.lines.keys().chain(standings.keys()).all(follows_epochs)
            && self.lines.values().copied().all(is_the_same_peer)
            && self.lines.values().all(|line| self.admission_of(line.id) == Some(line.admitted))
            && self.voters.iter().all(|&voter| self.line(voter).is_some_and(Member::may_sit))
            && (self.expels(reader) || !self.lines.values().any(|line| line.is_withheld()))
    }

    /// See [`Position::is_within_reach`].
    pub fn is_within_reach(&self) -> bool {
        self.position.is_within_reach(self.restorations(self.epochs.len()).count())
    }

    /// `None` if the new epochs do not follow from each other, or one lacks its warrant.
    fn replay(&self, reader: &Key) -> Option<Standings> {
        let (mut standings, mut before) = (BTreeMap::new(), self.ledger.history.last());
        // From its own expulsion on, a reader is not given all that the seals cover. But then it passes nothing on.
        let mut sees_all = self.ledger.roster.by_key(reader).is_none_or(|reader| !reader.standing.is_final());
        for (at, epoch) in self.epochs.iter().enumerate() {
            let lines = epoch.peers.iter().map(|&peer| self.line(peer)).collect::<Option<Vec<_>>>()?;
            let is_next = epoch.number == before.map_or(1, |before| before.number + 1)
                && (epoch.event == EpochKind::Founded) == before.is_none()
                && before.is_none_or(|before| before.index <= epoch.index)
                && epoch.follows < epoch.index
                && epoch.reason.len() <= MAX_REASON_BYTES
                && (!sees_all || epoch.seal == epoch.seal_after(before.map_or(self.fleet, |it| it.seal), &lines))
                && (!sees_all || self.is_warranted(at, &lines, &standings));
            before = Some(is_next.then_some(epoch)?);
            let Some(standing) = epoch.event.standing() else { continue };
            for line in lines {
                let old = standings.insert(line.id, (standing, epoch.number)).or(self.standing_before(line.id));
                epoch.event.changes(old.map(|(standing, _)| standing)).then_some(())?;
                // Or the epoch could be passed on without the line.
                (line.changed >= epoch.index).then_some(())?;
                sees_all &= !(standing.is_final() && line.profile.key == *reader);
            }
        }
        Some(standings)
    }

    /// Whether an operator asked for the new epoch at that place, or none need have.
    fn is_warranted(&self, at: usize, lines: &[&Member], standings: &Standings) -> bool {
        let epoch = &self.epochs[at];
        let Some(warrant) = &epoch.warrant else {
            return matches!(
                (epoch.event, epoch.by),
                (EpochKind::Founded | EpochKind::Returned | EpochKind::Removed | EpochKind::Replaced, None)
                    | (EpochKind::Lost, _)
            );
        };
        let as_operator = |peer: PeerId| {
            let (standing, _) = standings.get(&peer).copied().or(self.standing_before(peer))?;
            self.line(peer)?.is_operator().then_some(standing)
        };
        let is_in_office = |peer: PeerId| as_operator(peer).is_some_and(|standing| !standing.is_final());
        let leaves_an_operator = || {
            let everyone = self.ledger.roster.iter().map(|line| line.id).chain(self.lines.keys().copied());
            everyone.filter(|&peer| is_in_office(peer)).any(|peer| !epoch.expels(peer))
        };
        let order = &warrant.order;
        let is_asked_for = match (epoch.event, &order.motion, lines) {
            // A ticket outlives its issuer's retirement.
            (EpochKind::Joined, _, [line]) => {
                let earlier = warrants_of(&self.ledger.history).chain(warrants_of(&self.epochs[..at]));
                as_operator(order.from).is_some_and(|standing| standing != Standing::Revoked)
                    && warrant.admits(&line.profile.key, earlier).is_some_and(|terms| terms.rights == line.rights)
            }
            (EpochKind::Removed, Motion::Remove { peers, reason }, _)
            | (EpochKind::Retired, Motion::Retire { peers, reason }, _)
            | (EpochKind::Revoked, Motion::Revoke { peers, reason }, _) => {
                is_in_office(order.from)
                    && *reason == epoch.reason
                    && epoch.peers.iter().all(|peer| peers.contains(peer))
                    && leaves_an_operator()
            }
            (EpochKind::Restored, Motion::Restore { reason }, _) => {
                let is_new = self.restorations(at).all(|earlier| earlier.warrant != epoch.warrant);
                is_in_office(order.from) && *reason == epoch.reason && is_new
            }
            _ => false,
        };
        let has_its_handover = warrant.handover.is_some() == (epoch.event == EpochKind::Joined);
        is_asked_for && has_its_handover && epoch.by == Some(order.from) && order.is_genuine(self)
    }

    /// Those before the new epoch at that place.
    fn restorations(&self, at: usize) -> impl Iterator<Item = &Epoch> {
        let history = &self.ledger.history;
        let up_to_the_last = &history[..history.partition_point(|epoch| epoch.index <= self.ledger.restored)];
        up_to_the_last.iter().chain(&self.epochs[..at]).filter(|epoch| epoch.event == EpochKind::Restored)
    }

    fn admission_of(&self, peer: PeerId) -> Option<Index> {
        let admits = |epoch: &&Epoch| epoch.event.standing() == Some(Standing::Member) && epoch.peers.contains(&peer);
        let newest = self.epochs.iter().rfind(admits).map(|epoch| epoch.index);
        newest.or_else(|| Some(self.ledger.roster.get(peer)?.admitted))
    }

    fn standing_before(&self, peer: PeerId) -> Option<(Standing, u64)> {
        self.ledger.roster.get(peer).map(|line| (line.standing, line.epoch))
    }

    /// As it would be.
    fn line(&self, peer: PeerId) -> Option<&Member> {
        self.lines.get(&peer).copied().or(self.ledger.roster.get(peer))
    }

    /// Whether the roster would have that key.
    pub fn lists(&self, key: &Key) -> bool {
        self.ledger.roster.by_key(key).is_some() || self.lines.values().any(|line| line.profile.key == *key)
    }

    /// Whether that key would be retired or revoked.
    pub fn expels(&self, key: &Key) -> bool {
        let mut lines = self.lines.values().copied().chain(self.ledger.roster.by_key(key));
        lines.any(|line| line.profile.key == *key && line.standing.is_final())
    }
}
