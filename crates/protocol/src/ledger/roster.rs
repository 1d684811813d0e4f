//! Everyone who has ever been admitted.

use super::position::Age;
use crate::change::Index;
use crate::identity::{Key, PeerId, Profile};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// How a peer stands with the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// Cleanup waits for it.
    Member,
    /// It is admitted again when it asks.
    Removed,
    /// The laptop is broken or sold. What others hold of its edits is still carried home.
    Retired,
    /// The laptop is stolen. Its edits that no cut holds are dead.
    Revoked,
}

impl Standing {
    /// The key never returns, nothing that it says is believed, and its name is free.
    pub fn is_final(self) -> bool {
        matches!(self, Standing::Retired | Standing::Revoked)
    }
}

/// A peer that a fleet begins with.
#[derive(Clone, Debug)]
pub struct Founder {
    /// What it says of itself.
    pub profile: Profile,
    /// See [`Member::operator`].
    pub operator: bool,
}

/// One line of the roster. Despite its name, the peer may have left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its place in the roster.
    pub id: PeerId,
    /// What it last said of itself.
    pub profile: Profile,
    /// Whether it may invite and remove peers, and change the settings.
    pub operator: bool,
    /// Whether it is a member now.
    pub standing: Standing,
    /// Its newest admission.
    pub admitted: Index,
    /// The epoch that gave it its standing.
    pub epoch: u64,
    /// When that epoch began.
    pub(super) since: Age,
    pub(super) changed: Index,
}

impl Member {
    /// Whether cleanup waits for it.
    pub fn is_member(&self) -> bool {
        self.standing == Standing::Member
    }
}

/// Every peer that has ever been admitted. None is ever taken out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    peers: Vec<Member>,
    keys: FxHashMap<Key, PeerId>,
    changed: Index,
}

impl Roster {
    /// By number, in any standing.
    pub fn get(&self, peer: PeerId) -> Option<&Member> {
        self.peers.get(usize::from(peer.0))
    }

    /// By key, in any standing.
    pub fn by_key(&self, key: &Key) -> Option<&Member> {
        self.get(*self.keys.get(key)?)
    }

    /// A retired or revoked peer's name may be given out again, so this finds its newest bearer.
    pub fn by_name(&self, name: &str) -> Option<&Member> {
        let bearers = self.peers.iter().filter(|peer| peer.profile.name == name);
        bearers.max_by_key(|peer| !peer.standing.is_final())
    }

    /// Everyone, whatever their standing, by number.
    pub fn iter(&self) -> std::slice::Iter<'_, Member> {
        self.peers.iter()
    }

    /// Those that are members now, by number.
    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.peers.iter().filter(|peer| peer.is_member())
    }

    /// Whether this peer is a member now.
    pub fn is_member(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(Member::is_member)
    }

    /// Counts former members too.
    pub fn len(&self) -> usize {
        self.peers.len()
    }

    /// True only of a ledger that has read nothing.
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub(super) fn changed(&self) -> Index {
        self.changed
    }

    /// Replaces a peer's line, or adds the next one.
    pub(super) fn put(&mut self, peer: Member) {
        self.changed = self.changed.max(peer.changed);
        self.keys.insert(peer.profile.key, peer.id);
        match self.peers.get_mut(usize::from(peer.id.0)) {
            Some(line) => *line = peer,
            None => self.peers.push(peer),
        }
    }

    pub(super) fn change(&mut self, peer: PeerId, index: Index) -> &mut Member {
        self.changed = index;
        let peer = &mut self.peers[usize::from(peer.0)];
        peer.changed = index;
        peer
    }
}
