//! What all the machines of one simulated fleet share: who is who, and the disk that they were founded with.

use super::blob_pool::BlobPool;
use super::old_streams::OldStreams;
use crate::chance::generator;
use crate::check::FleetRecord;
use crate::past;
use crate::scenario::Past;
use driftline_protocol::config::Config;
use driftline_protocol::identity::{Invitation, Key, PeerId, Profile, Secret};
use driftline_protocol::ledger::{Founder, Member, Policy, Roster};
use driftline_protocol::selection::Selection;
use driftline_protocol::store::MemoryDisk;
use driftline_protocol::time::Wall;
use driftline_protocol::{Founding, found, narrow};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::sync::{Arc, LazyLock};

/// The wall clock when a simulated fleet is founded: 1 January 2027.
pub(super) const FOUNDED: Wall = Wall { unix_seconds: 1_798_761_600 };

/// How many peers at other sites a configuration names, besides those at its own.
const FAR_CONTACTS: usize = 8;

const MOST_PEERS: usize = 1536;
/// A seed picks one for each peer, since the order of keys breaks ties.
const KEYS_PER_PEER: usize = 4;

/// Whose each key is, in any simulated fleet.
static OWNERS: LazyLock<FxHashMap<Key, usize>> = LazyLock::new(|| {
    (0..MOST_PEERS).flat_map(|peer| (0..KEYS_PER_PEER).map(move |choice| (secret(peer, choice).key(), peer))).collect()
});

fn secret(peer: usize, choice: usize) -> Secret {
    assert!(peer < MOST_PEERS, "a simulated fleet has at most {MOST_PEERS} peers");
    Secret(generator(choice as u64, "secret", peer).random())
}

fn secret_in(seed: u64, peer: usize) -> Secret {
    secret(peer, generator(seed, "key", peer).random_range(0..KEYS_PER_PEER))
}

/// A peer's name, its site's name, that site's link in kbit/s, up and down, whether that is metered, and the folders that it holds.
pub type Introduction = (String, String, [u32; 2], bool, Selection);

pub struct FleetSetup {
    pub profiles: Vec<Profile>,
    folders: Vec<Selection>,
    /// The first so many are members from the start, and operators.
    pub founders: usize,
    pub fleet_record: FleetRecord,
    pub(super) seed: u64,
    pub(super) first_disk: MemoryDisk,
    pub(super) blob_pool: Arc<BlobPool>,
    pub(super) old_streams: Option<OldStreams>,
}

impl FleetSetup {
    pub fn new(
        seed: u64,
        peers: Vec<Introduction>,
        founders: usize,
        documents: Vec<(String, String)>,
        policy: Policy,
        past: &Past,
    ) -> FleetSetup {
        let folders = Vec::from_iter(peers.iter().map(|peer| peer.4.clone()));
        let profile = |(peer, (name, site, [up_kbit, down_kbit], metered, folders)): (usize, Introduction)| Profile {
            key: secret_in(seed, peer).key(),
            address: Some(format!("{name}:7420")),
            local_address: None,
            name,
            site,
            up_kbit,
            down_kbit,
            found_kbit: None,
            metered,
            rules_revision: 0,
            release: None,
            partial: !folders.is_all(),
            instance: Default::default(),
        };
        let profiles: Vec<Profile> = peers.into_iter().enumerate().map(profile).collect();
        let members: Vec<_> =
            profiles[..founders].iter().map(|profile| Founder { profile: profile.clone(), operator: true }).collect();
        let past = past::draw(seed, past, &members, secret_in(seed, 0), &documents);
        let founding = Founding {
            fleet: seed,
            members,
            policy,
            documents,
            folders: Selection::ALL,
            wall: FOUNDED,
            storage_id: 0,
            past,
        };
        let (first_disk, fleet_record) = (MemoryDisk::new(), FleetRecord::new(&founding));
        found(Box::new(first_disk.clone()), founding).expect("a new disk works");
        let old_streams = OldStreams::of(&first_disk, &fleet_record.first_cut);
        FleetSetup {
            profiles,
            folders,
            founders,
            fleet_record,
            seed,
            first_disk,
            blob_pool: Arc::default(),
            old_streams,
        }
    }

    /// Leaves on a founder's disk only the folders that it has chosen, unless it is a voter, which holds them all.
    /// Otherwise it would drop the rest once it has started, and keep a record of each document.
    pub fn narrow(&self, peer: usize, disk: &MemoryDisk) {
        if !self.folders[peer].is_all() && !self.fleet_record.first_voters.contains(&PeerId(peer as u16)) {
            narrow(Box::new(disk.clone()), &self.folders[peer]).expect("a new disk works");
        }
    }

    pub fn peer_of(key: &Key) -> usize {
        OWNERS[key]
    }

    /// Each line of the roster with its peer, but for the laptops that were replaced before the run.
    pub fn peers_in(roster: &Roster) -> impl Iterator<Item = (usize, &Member)> {
        roster.iter().filter_map(|line| Some((*OWNERS.get(&line.profile.key)?, line)))
    }

    pub(super) fn invitation(&self, peer: usize) -> Invitation {
        Invitation(generator(self.seed, "invitation", peer).random())
    }

    pub(super) fn config(&self, peer: usize) -> Config {
        let profile = &self.profiles[peer];
        let others = self.profiles.iter().filter(|other| other.key != profile.key);
        let (near, mut far): (Vec<_>, Vec<_>) = others.partition(|other| other.site == profile.site);
        if far.len() > FAR_CONTACTS {
            far.dedup_by_key(|other| &other.site);
        }
        Config {
            secret: secret_in(self.seed, peer),
            mates: near.iter().map(|other| other.key).collect(),
            contacts: near.into_iter().chain(far.into_iter().take(FAR_CONTACTS)).map(|other| other.key).collect(),
            invitation: (peer >= self.founders).then(|| self.invitation(peer)),
            folders: self.folders[peer].clone(),
            is_observed: true,
            ..Config::new(profile.clone())
        }
    }
}
