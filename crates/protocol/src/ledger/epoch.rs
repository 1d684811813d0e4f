//! Epochs: every change to who is a member, with who asked for it, why and when.
//!
//! Each epoch is sealed with a hash of all before it, so two ledgers can tell whether they share a history.

use super::held::HeldIds;
use super::position::Age;
use super::roster::{Member, Standing};
use super::warrant::Warrant;
use crate::change::Index;
use crate::identity::PeerId;
use crate::store::encode;
use crate::time::Wall;
use driftline_text::{Span, StreamId, Version};
use serde::{Deserialize, Serialize};

/// What began an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EpochKind {
    /// The fleet began.
    Founded,
    /// A newcomer showed a ticket.
    Joined,
    /// A removed peer was admitted again.
    Returned,
    /// An operator, or the policy, stopped cleanup from waiting for some members.
    Removed,
    /// See [`Standing::Retired`].
    Retired,
    /// See [`Standing::Revoked`].
    Revoked,
    /// An operator gave up on the council, and began a new one. Nobody's standing changed.
    Restored,
    /// A write-off. Nor did this change anybody's standing.
    Lost,
    /// Another folder with a member's key, such as a restored backup, took the place of the one that cleanup had waited for.
    Replaced,
}

impl EpochKind {
    /// Whether it can give a new standing to a peer that has this one, or has none yet.
    pub(super) fn changes(self, standing: Option<Standing>) -> bool {
        match standing {
            None => matches!(self, EpochKind::Founded | EpochKind::Joined),
            Some(Standing::Member) => matches!(self, EpochKind::Removed | EpochKind::Retired | EpochKind::Revoked),
            Some(Standing::Removed) => matches!(self, EpochKind::Returned | EpochKind::Retired | EpochKind::Revoked),
            Some(Standing::Retired) => self == EpochKind::Revoked,
            Some(Standing::Revoked) => false,
        }
    }

    /// The standing that it gives to the peers that its epoch names, if it changes that.
    pub(super) fn standing(self) -> Option<Standing> {
        match self {
            EpochKind::Founded | EpochKind::Joined | EpochKind::Returned => Some(Standing::Member),
            EpochKind::Removed => Some(Standing::Removed),
            EpochKind::Retired => Some(Standing::Retired),
            EpochKind::Revoked => Some(Standing::Revoked),
            EpochKind::Restored | EpochKind::Lost | EpochKind::Replaced => None,
        }
    }
}

/// One change to the membership, as the ledger records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Counts from one.
    pub number: u64,
    /// The entry that began it.
    pub index: Index,
    /// When that was, by the leader's clock.
    pub wall: Wall,
    /// The same by the fleet's age, which no wall clock touches.
    pub(super) age: Age,
    /// What happened.
    pub event: EpochKind,
    /// To whom. For a restoration, the voters that were given up.
    pub peers: Vec<PeerId>,
    /// The operator behind it. None for the founding, a return, and a removal by policy.
    pub by: Option<PeerId>,
    /// In the operator's words, or the policy's.
    pub reason: String,
    /// For a removal, those peers' own edits that a cut held by then. The fleet lacked the rest: see
    /// [`Epoch::fleet_held`]. For a write-off, the ids that it may have given up.
    pub(super) held: HeldIds,
    /// Unless the council may begin such an epoch by itself.
    pub(super) warrant: Option<Box<Warrant>>,
    /// The entry before it. A ledger that has read past that, and lacks this epoch, has forked.
    pub(super) follows: Index,
    /// A hash of this epoch and all before it.
    pub(super) seal: u64,
}

/// No peer has this number. In [`Epoch::held`], a stream of it says that all earlier groups are left out.
const NOBODY: u16 = u16::MAX;

/// For [`Epoch::held`]. A peer has a stream for each start, so those before the `oldest` group are left out, if that is any.
pub(super) fn held_at_removal(peers: &[PeerId], cut: &Version, oldest: Option<u16>) -> Version {
    let from = oldest.map_or(StreamId(0), |oldest| StreamId::grouped(oldest, 0, 0));
    let recent = cut.within(&(from..=StreamId(u64::MAX)));
    let theirs = recent.spans().filter(|span| peers.contains(&PeerId::author_of(span.start.stream)));
    theirs.chain(oldest.map(|oldest| Span::new(StreamId::grouped(oldest, NOBODY, 0), 0..1))).collect()
}

impl Epoch {
    /// Of a removal: those of its peers' own edits that a cut held by then.
    ///
    /// For the groups that the epoch leaves out, it goes by the `newest` cut. An edit there that has been cut since was dead at
    /// the removal, because it is older than the stable checkpoint, and so is reported as one that was stranded.
    pub(crate) fn fleet_held(&self, newest: &Version) -> Version {
        let mut held = self.held.unpack();
        let mark = held.streams().find(|it| it.author() == NOBODY);
        if let Some(mark) = mark {
            held.merge(&newest.within(&(StreamId(0)..=StreamId(mark.first_of_its_group().0.saturating_sub(1)))));
        }
        held
    }

    /// The seal that it must have after that one. It also covers what never changes in the `lines` of its peers.
    pub(super) fn seal_after(&self, seal: u64, lines: &[&Member]) -> u64 {
        let peers = Vec::from_iter(lines.iter().map(|line| (line.profile.key, line.rights)));
        u64::from_le_bytes(digest(&encode(&(Epoch { seal, ..self.clone() }, peers))))
    }

    /// Whether it retires or revokes this peer.
    pub(super) fn expels(&self, peer: PeerId) -> bool {
        self.event.standing().is_some_and(Standing::is_final) && self.peers.contains(&peer)
    }
}

/// The epochs that name one peer. Only those that have begun since the last look are searched.
#[derive(Default)]
pub(crate) struct EpochsOfPeer {
    places: Vec<usize>,
    /// Whose they are, and the place and seal of the last epoch that was searched.
    searched: Option<(PeerId, usize, u64)>,
}

impl EpochsOfPeer {
    /// Oldest first.
    pub(crate) fn find<'a>(
        &'a mut self,
        history: &'a [Epoch],
        peer: PeerId,
    ) -> impl DoubleEndedIterator<Item = &'a Epoch> + Clone {
        let mark = |place: usize| Some((peer, place, history.get(place)?.seal));
        let searched = self.searched.filter(|&it| mark(it.1) == Some(it)).map_or(0, |(_, place, _)| place + 1);
        self.places.retain(|&place| place < searched);
        self.places.extend((searched..history.len()).filter(|&place| history[place].peers.contains(&peer)));
        self.searched = history.len().checked_sub(1).and_then(mark);
        self.places.iter().map(|&place| &history[place])
    }
}

/// The council's decision to go on from a cut that no disk holds in full.
///
/// A cut never shrinks, so the missing ids stay in it. But from the write-off on, they count as edits that did nothing.
pub struct WriteOff {
    /// Of its epoch and its checkpoint.
    pub index: Index,
    /// All the ids that it may have given up. Some of them were kept, in documents that had come ahead of the rest.
    pub ids: Version,
    /// What can be said of those.
    pub extent: Extent,
}

/// How much of its ids a [`WriteOff`] has taken. The ledger keeps it as the nonce of the write-off's claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Extent {
    /// Some may have been kept, and deleted without leaving a marker. Builds before folder format 10 say no more.
    #[default]
    Unknown,
    /// Some may have been kept, and those have their markers.
    Part,
    /// None was kept.
    All,
}

fn digest<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut digest = [0; N];
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut digest);
    digest
}
