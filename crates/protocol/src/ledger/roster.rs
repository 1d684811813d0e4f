//! Everyone who has ever been admitted.

use super::position::Age;
use crate::change::Index;
use crate::identity::{Key, PeerId, PeerSet, Profile};
use crate::store::encode;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

/// A peer that has had more names than this, or more sites, may have had any.
const MAX_ALIASES: usize = 128;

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

/// What a member may do. Its ticket decides that, for good.
///
/// The first two have the bytes of `false` and `true`, on which the signatures and hashes of earlier builds rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rights {
    /// Read and write every document.
    Write,
    /// Also invite and remove peers, and change the settings.
    Operate,
    /// Only read. It holds, acknowledges and passes on the edits of others like any member, and has no seat.
    Read,
}

/// A peer that a fleet begins with.
#[derive(Clone, Debug)]
pub struct Founder {
    /// What it says of itself.
    pub profile: Profile,
    /// See [`Rights::Operate`].
    pub operator: bool,
}

/// One line of the roster. Despite its name, the peer may have left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its place in the roster.
    pub id: PeerId,
    /// What it last said of itself.
    pub profile: Profile,
    /// What it may do.
    pub rights: Rights,
    /// Whether it is a member now.
    pub standing: Standing,
    /// Its newest admission.
    pub admitted: Index,
    /// The epoch that gave it its standing.
    pub epoch: u64,
    /// When that epoch began.
    pub(super) since: Age,
    pub(super) changed: Index,
    /// A thief can change the profile, and must not escape an operator by that.
    pub(super) former_names: Aliases,
    pub(super) former_sites: Aliases,
}

/// Short hashes of what a peer once said of itself. They may have a word that it never used, but lack none that it did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Aliases(Vec<[u8; 4]>);

impl Aliases {
    fn hash(word: &str) -> [u8; 4] {
        *blake3::hash(word.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
    }

    fn has(&self, word: &str) -> bool {
        self.0.len() > MAX_ALIASES || self.0.contains(&Aliases::hash(word))
    }

    fn note_change(&mut self, old: &str, new: &str) {
        if old != new && !self.has(old) {
            self.0.push(Aliases::hash(old));
        }
    }

    fn merge(&mut self, others: &Aliases) {
        let lacked = Vec::from_iter(others.0.iter().filter(|hash| !self.0.contains(hash)));
        self.0.extend(lacked.into_iter().take((MAX_ALIASES + 1).saturating_sub(self.0.len())));
    }
}

impl Member {
    /// Whether it has every folder. Only then does its row show that a cut is on its disk.
    pub fn holds_all(&self) -> bool {
        !self.profile.partial
    }

    /// Whether it has this name, or ever had.
    pub fn was_ever_called(&self, name: &str) -> bool {
        self.profile.name == name || self.former_names.has(name)
    }

    /// Whether it ever had another name than its present one.
    pub fn was_renamed(&self) -> bool {
        !self.former_names.0.is_empty()
    }

    /// Whether it is at this site, or ever was.
    pub fn was_ever_at(&self, site: &str) -> bool {
        self.profile.site == site || self.former_sites.has(site)
    }

    /// Whether this peer was not told its profile, being retired or revoked.
    pub fn is_withheld(&self) -> bool {
        self.profile.name.is_empty()
    }

    pub(super) fn withhold(&mut self) {
        let (name, site, address, local_address, up_kbit, down_kbit, found_kbit, metered, instance) =
            Default::default();
        let (key, partial) = (self.profile.key, self.profile.partial);
        self.profile = Profile {
            key,
            name,
            site,
            address,
            local_address,
            up_kbit,
            down_kbit,
            found_kbit,
            metered,
            rules_revision: 0,
            release: None,
            partial,
            instance,
        };
        (self.former_names, self.former_sites) = Default::default();
    }

    pub(super) fn set_profile(&mut self, profile: Profile) {
        self.former_names.note_change(&self.profile.name, &profile.name);
        self.former_sites.note_change(&self.profile.site, &profile.site);
        self.profile = profile;
    }

    /// Keeps every name and site of its `earlier` line, which a forged ledger may leave out.
    fn remember(&mut self, earlier: &Member) {
        self.former_names.merge(&earlier.former_names);
        self.former_sites.merge(&earlier.former_sites);
        self.former_names.note_change(&earlier.profile.name, &self.profile.name);
        self.former_sites.note_change(&earlier.profile.site, &self.profile.site);
    }

    /// See [`Rights::Operate`].
    pub fn is_operator(&self) -> bool {
        self.rights == Rights::Operate
    }

    /// See [`Rights::Read`].
    pub fn is_reader(&self) -> bool {
        self.rights == Rights::Read
    }

    /// Whether it could be a voter.
    pub fn may_sit(&self) -> bool {
        self.is_member() && !self.is_reader()
    }

    /// Whether cleanup waits for it.
    pub fn is_member(&self) -> bool {
        self.standing == Standing::Member
    }
}

/// A [`Member`] with its encoding, which is hashed with each state of the ledger and seldom changes.
#[derive(Clone, Debug)]
struct Line {
    member: Member,
    encoded: OnceLock<Box<[u8]>>,
}

impl Line {
    fn new(member: Member) -> Arc<Line> {
        Arc::new(Line { member, encoded: OnceLock::new() })
    }
}

impl PartialEq for Line {
    fn eq(&self, other: &Line) -> bool {
        self.member == other.member
    }
}

impl Eq for Line {}

/// Every peer that has ever been admitted. None is ever taken out. A clone shares all lines that neither has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    peers: Arc<Vec<Arc<Line>>>,
    keys: Arc<FxHashMap<Key, PeerId>>,
    changed: Index,
}

impl Roster {
    /// By number, in any standing.
    pub fn get(&self, peer: PeerId) -> Option<&Member> {
        self.peers.get(usize::from(peer.0)).map(|line| &line.member)
    }

    /// By key, in any standing.
    pub fn by_key(&self, key: &Key) -> Option<&Member> {
        self.get(*self.keys.get(key)?)
    }

    /// A retired or revoked peer's name may be given out again, so this finds its newest bearer.
    pub fn by_name(&self, name: &str) -> Option<&Member> {
        let bearers = self.iter().filter(|peer| peer.profile.name == name);
        bearers.max_by_key(|peer| !peer.standing.is_final())
    }

    /// Everyone, whatever their standing, by number.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Member> + ExactSizeIterator + Clone {
        self.peers.iter().map(|line| &line.member)
    }

    /// Those that are members now, by number.
    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.iter().filter(|peer| peer.is_member())
    }

    /// Whether this peer is a member now.
    pub fn is_member(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(Member::is_member)
    }

    /// The peers whose sites are metered, by their own word or by that of any peer there that is a member or may return.
    pub fn metered(&self) -> PeerSet {
        let speakers = || self.iter().filter(|it| !it.standing.is_final());
        let ruled = Vec::from_iter(speakers().map(|it| &it.profile).filter(|it| it.rules_revision > 0));
        let is_outdated = |word: &Profile| {
            word.rules_revision > 0
                && ruled.iter().any(|it| it.rules_revision > word.rules_revision && it.site == word.site)
        };
        let says_so = |peer: &&Member| peer.profile.metered && !is_outdated(&peer.profile);
        let sites = BTreeSet::from_iter(speakers().filter(says_so).map(|it| &it.profile.site));
        self.iter().filter(|it| says_so(it) || sites.contains(&it.profile.site)).map(|it| it.id).collect()
    }

    /// Whether this peer can only read.
    pub fn is_reader(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(Member::is_reader)
    }

    /// Whether this peer could be a voter.
    pub fn may_sit(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(Member::may_sit)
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

    /// Replaces a peer's line, or adds the next one. A profile that is withheld stays as it was last known.
    pub(super) fn put(&mut self, mut peer: Member) {
        self.changed = self.changed.max(peer.changed);
        if self.keys.get(&peer.profile.key) != Some(&peer.id) {
            Arc::make_mut(&mut self.keys).insert(peer.profile.key, peer.id);
        }
        let peers = Arc::make_mut(&mut self.peers);
        match peers.get_mut(usize::from(peer.id.0)) {
            Some(line) => {
                if peer.is_withheld() {
                    peer.profile = line.member.profile.clone();
                }
                peer.remember(&line.member);
                *line = Line::new(peer);
            }
            None => peers.push(Line::new(peer)),
        }
    }

    pub(super) fn change(&mut self, peer: PeerId, index: Index) -> &mut Member {
        self.changed = index;
        let line = Arc::make_mut(&mut Arc::make_mut(&mut self.peers)[usize::from(peer.0)]);
        (line.member.changed, line.encoded) = (index, OnceLock::new());
        &mut line.member
    }

    /// Each line as [`encode`] gives it, by number.
    pub(super) fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        self.peers.iter().map(|line| &**line.encoded.get_or_init(|| encode(&line.member).into()))
    }
}
