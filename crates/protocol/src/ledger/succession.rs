//! Whether an honest council could have made the roster that a neighbour brings.
//!
//! Nothing is signed, so a retired or revoked key can make up a ledger for a ship that has not heard. If that leaves its
//! expulsion out or changes it, the seals differ, and all who have heard refuse the ship's ledger as a fork. If it has the
//! expulsion, nothing can undo that, and the ship takes nothing from the key.

use super::epoch::{Epoch, EpochKind};
use super::roster::{Member, Standing};
use super::state::Ledger;
use crate::identity::{Key, PeerId};
use std::collections::{BTreeMap, BTreeSet};

/// The two ends of the link that an update has crossed.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    pub from: Key,
    pub to: Key,
}

/// A ledger, and what an update would add to it.
pub(super) struct Succession<'a> {
    pub ledger: &'a Ledger,
    pub fleet: u64,
    /// Those that the ledger lacks.
    pub epochs: &'a [Epoch],
    pub lines: BTreeMap<PeerId, &'a Member>,
    pub voters: &'a [PeerId],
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
            Some(old) => (old.profile.key, old.operator) == (line.profile.key, line.operator),
            None => self.ledger.roster.by_key(&line.profile.key).is_none() && new_keys.insert(line.profile.key),
        };
        self.lines.keys().chain(standings.keys()).all(follows_epochs)
            && self.lines.values().copied().all(is_the_same_peer)
            && self.voters.iter().all(|&voter| self.line(voter).is_some_and(Member::is_member))
            && (self.expels(reader) || !self.lines.values().any(|line| line.is_withheld()))
    }

    /// The standing that the new epochs leave each of their peers in, with the number of the epoch that gave it. `None` if
    /// they do not follow from each other.
    fn replay(&self, reader: &Key) -> Option<BTreeMap<PeerId, (Standing, u64)>> {
        let (mut standings, mut before) = (BTreeMap::new(), self.ledger.history.last());
        // From its own expulsion on, a reader is not given all that the seals cover. But then it passes nothing on.
        let mut sees_all = self.ledger.roster.by_key(reader).is_none_or(|reader| !reader.standing.is_final());
        for epoch in self.epochs {
            let lines = epoch.peers.iter().map(|&peer| self.line(peer)).collect::<Option<Vec<_>>>()?;
            let is_next = epoch.number == before.map_or(1, |before| before.number + 1)
                && (epoch.event == EpochKind::Founded) == before.is_none()
                && before.is_none_or(|before| before.index <= epoch.index)
                && (!sees_all || epoch.seal == epoch.seal_after(before.map_or(self.fleet, |it| it.seal), &lines));
            before = Some(is_next.then_some(epoch)?);
            let Some(standing) = epoch.event.standing() else { continue };
            for line in lines {
                let old = standings.insert(line.id, (standing, epoch.number)).or(self.standing_before(line.id));
                epoch.event.changes(old.map(|(standing, _)| standing)).then_some(())?;
                sees_all &= !(standing.is_final() && line.profile.key == *reader);
            }
        }
        Some(standings)
    }

    fn standing_before(&self, peer: PeerId) -> Option<(Standing, u64)> {
        self.ledger.roster.get(peer).map(|line| (line.standing, line.epoch))
    }

    /// As it would be.
    fn line(&self, peer: PeerId) -> Option<&Member> {
        self.lines.get(&peer).copied().or(self.ledger.roster.get(peer))
    }

    /// Whether that key would be retired or revoked.
    pub fn expels(&self, key: &Key) -> bool {
        let mut lines = self.lines.values().copied().chain(self.ledger.roster.by_key(key));
        lines.any(|line| line.profile.key == *key && line.standing.is_final())
    }
}
