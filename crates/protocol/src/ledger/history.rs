//! Epochs: every change to who is a member, with who asked for it, why and when.

use super::{Ledger, Member, Standing};
use crate::change::Index;
use crate::identity::{PeerId, Profile};
use crate::store::encode;
use crate::time::Wall;
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    Founded,
    Joined,
    Returned,
    Removed,
    Retired,
    Revoked,
    /// An operator gave up on the council, and began a new one. Nobody's standing changed.
    Restored,
    /// A [write-off](super::WriteOff). Nor did this change anybody's standing.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    pub index: Index,
    pub wall: Wall,
    pub event: Event,
    pub peers: Vec<PeerId>,
    /// The operator behind it. None for the founding, a return, and a removal by policy.
    pub by: Option<PeerId>,
    pub reason: String,
    /// For a removal, those peers' own edits that a cut held by then. The fleet lacked the rest. For a write-off,
    /// the ids that it may have given up.
    pub held: Version,
    /// The entry before it. A ledger that has read past that, and lacks this epoch, has forked.
    pub(super) follows: Index,
    /// A hash of this epoch and all before it.
    pub(super) seal: u64,
}

impl Ledger {
    /// Gives a peer its number. The epoch that follows admits it.
    pub(super) fn enrol(&mut self, profile: Profile, operator: bool) -> PeerId {
        let id = PeerId(u16::try_from(self.roster.len()).expect("joining checks for room"));
        let (standing, index, since) = (Standing::Member, self.index(), self.age());
        self.roster.put(Member { id, profile, operator, standing, admitted: index, epoch: 0, since, changed: index });
        id
    }

    pub(super) fn begin_epoch(
        &mut self,
        event: Event,
        peers: Vec<PeerId>,
        by: Option<PeerId>,
        reason: String,
        follows: Index,
    ) {
        let is_theirs = |span: &Span| event == Event::Removed && peers.contains(&PeerId::author_of(span.start.stream));
        let held = self.newest.cut.spans().filter(is_theirs).collect();
        self.begin_epoch_with(event, peers, by, reason, held, follows);
    }

    pub(super) fn begin_epoch_with(
        &mut self,
        event: Event,
        peers: Vec<PeerId>,
        by: Option<PeerId>,
        reason: String,
        held: Version,
        follows: Index,
    ) {
        let (number, index, age) = (self.epoch() + 1, self.index(), self.age());
        let standing = match event {
            Event::Founded | Event::Joined | Event::Returned => Some(Standing::Member),
            Event::Removed => Some(Standing::Removed),
            Event::Retired => Some(Standing::Retired),
            Event::Revoked => Some(Standing::Revoked),
            Event::Restored | Event::Lost => None,
        };
        if let Some(standing) = standing {
            for &id in &peers {
                let peer = self.roster.change(id, index);
                (peer.standing, peer.epoch, peer.since) = (standing, number, age);
                if peer.is_member() {
                    peer.admitted = index;
                }
            }
        }
        let seal = self.history.last().map_or(self.fleet, |last| last.seal);
        let mut epoch = Epoch { number, index, wall: self.wall(), event, peers, by, reason, held, follows, seal };
        let keys: Vec<_> = epoch.peers.iter().filter_map(|&id| Some(self.roster.get(id)?.profile.key)).collect();
        epoch.seal = u64::from_le_bytes(digest(&encode(&(&epoch, keys))));
        self.remember_epoch(epoch);
    }

    pub(super) fn remember_epoch(&mut self, epoch: Epoch) {
        if epoch.event == Event::Restored {
            self.restored = epoch.index;
        }
        self.history.push(epoch);
    }

    /// Whether a restored council left out this place, so that whoever has read it went on under the old one.
    pub(crate) fn leapt_over(&self, index: Index) -> bool {
        self.history.iter().any(|epoch| epoch.follows < index && index < epoch.index)
    }

    /// The epoch that gave `peer` its present standing.
    pub fn epoch_of(&self, peer: PeerId) -> Option<&Epoch> {
        self.history.get(usize::try_from(self.roster.get(peer)?.epoch.checked_sub(1)?).ok()?)
    }
}

pub(super) fn digest<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut digest = [0; N];
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut digest);
    digest
}
