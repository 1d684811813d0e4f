//! What all the machines of one simulated fleet share: who is who, and the disk that they were founded with.

use super::blob_pool::BlobPool;
use crate::chance::generator;
use crate::check::FleetRecord;
use driftline_protocol::config::Config;
use driftline_protocol::identity::{Invitation, Key, Profile};
use driftline_protocol::ledger::{Founder, Policy};
use driftline_protocol::store::MemoryDisk;
use driftline_protocol::time::{Time, Wall};
use driftline_protocol::{Founding, Peer, found};
use rand::Rng;
use std::sync::Arc;

/// The wall clock when a simulated fleet is founded: 1 January 2027.
pub(super) const FOUNDED: Wall = Wall { unix_seconds: 1_798_761_600 };

/// How many peers at other sites a configuration names, besides those at its own.
const FAR_CONTACTS: usize = 8;

/// A peer's name, its site's name, and that site's link in kbit/s, up and down.
pub type Introduction = (String, String, [u32; 2]);

pub struct FleetSetup {
    pub profiles: Vec<Profile>,
    /// The first so many are members from the start, and operators.
    pub founders: usize,
    pub fleet_record: FleetRecord,
    pub(super) seed: u64,
    pub(super) first_disk: MemoryDisk,
    pub(super) blob_pool: Arc<BlobPool>,
}

impl FleetSetup {
    pub fn new(
        seed: u64,
        peers: Vec<Introduction>,
        founders: usize,
        documents: Vec<(String, String)>,
        policy: Policy,
    ) -> FleetSetup {
        let profile = |(peer, (name, site, [up_kbit, down_kbit])): (usize, Introduction)| {
            let mut key = Key(generator(seed, "key", peer).random());
            key.0[28..].copy_from_slice(&(peer as u32).to_le_bytes());
            Profile {
                key,
                address: Some(format!("{name}:7420")),
                local_address: None,
                name,
                site,
                up_kbit,
                down_kbit,
                found_kbit: None,
                instance: Default::default(),
            }
        };
        let profiles: Vec<Profile> = peers.into_iter().enumerate().map(profile).collect();
        let members =
            profiles[..founders].iter().map(|profile| Founder { profile: profile.clone(), operator: true }).collect();
        let founding =
            Founding { fleet: seed, members, policy, documents: documents.clone(), wall: FOUNDED, storage_id: 0 };
        let first_disk = MemoryDisk::new();
        found(Box::new(first_disk.clone()), founding).expect("a new disk works");

        let config = Config::new(profiles[0].clone());
        let mut peer =
            Peer::open(config, Box::new(first_disk.fork()), 0, Time::default(), FOUNDED).expect("just founded");
        let inspector = peer.inspect().expect("a new disk works");
        let fleet_record = FleetRecord::new(&documents, &inspector.ledger().expect("just founded").newest().cut);
        FleetSetup { profiles, founders, fleet_record, seed, first_disk, blob_pool: Arc::default() }
    }

    /// A simulated key ends with its peer's number.
    pub fn peer_of(key: &Key) -> usize {
        u32::from_le_bytes([key.0[28], key.0[29], key.0[30], key.0[31]]) as usize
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
            contacts: near.into_iter().chain(far.into_iter().take(FAR_CONTACTS)).map(|other| other.key).collect(),
            invitation: (peer >= self.founders).then(|| self.invitation(peer)),
            is_observed: true,
            ..Config::new(profile.clone())
        }
    }
}
