//! Old disks, and the two ways in which one comes back.

use super::{FleetSetup, Host};
use crate::chance::generator;
use crate::check;
use driftline_protocol::api::Observation;
use driftline_protocol::change::Index;
use driftline_protocol::council::Council;
use driftline_protocol::ledger::{EpochKind, Ledger, Standing};
use driftline_protocol::store::{MemoryDisk, Store};
use driftline_protocol::time::Time;
use std::collections::BTreeSet;

/// A copy of a disk's synced state. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Backup {
    disk: MemoryDisk,
    storage_id: u64,
    met: (BTreeSet<usize>, Index),
    entrusted: check::Backup,
    doubts: Vec<(Time, Observation)>,
}

impl Backup {
    /// The council, as this disk has it.
    pub fn voters(&self) -> Vec<usize> {
        let Some(ledger) = self.ledger() else { return Vec::new() };
        let voters = ledger.voters().iter().filter_map(|&voter| ledger.roster().get(voter));
        voters.map(|voter| FleetSetup::peer_of(&voter.profile.key)).collect()
    }

    /// Whether this disk makes `peer` the only voter.
    pub fn decides_alone(&self, peer: usize) -> bool {
        self.voters() == [peer]
    }

    /// Whether, besides, it has given up on someone who may be back: a removed peer, or a council. If the machine is
    /// rolled back to such a disk, and cut off, nothing can tell that from a restart.
    pub fn passes_for_current(&self, peer: usize) -> bool {
        self.ledger().filter(|_| self.decides_alone(peer)).is_some_and(|ledger| {
            ledger.roster().iter().any(|other| other.standing == Standing::Removed)
                || ledger.history().iter().any(|epoch| epoch.event == EpochKind::Restored)
        })
    }

    fn ledger(&self) -> Option<Ledger> {
        Council::read(&mut Store::open(Box::new(self.disk.fork())).ok()?)
    }
}

impl Host {
    pub fn backup(&mut self) -> Backup {
        let (disk, storage_id) = (self.disk.fork(), self.config.storage_id);
        let met = (self.met.clone(), self.met_as_of);
        Backup { disk, storage_id, met, entrusted: self.record.backup(), doubts: self.doubts.clone() }
    }

    /// Swaps the disk of a stopped peer and leaves no trace, as when a file system is rolled back to a snapshot.
    pub fn restore(&mut self, backup: &Backup) {
        (self.disk, self.config.storage_id, self.doubts) =
            (backup.disk.fork(), backup.storage_id, backup.doubts.clone());
        self.record.lose_disk(backup.entrusted.clone());
    }

    pub fn restore_contacts(&mut self, backup: &Backup) {
        (self.met, self.met_as_of) = backup.met.clone();
    }

    /// Another machine, with this one's key and settings and a copy of its disk. It is not running yet.
    pub fn twin(&self, copy: &Backup) -> Host {
        let mut twin = Host::new(&self.setup, self.number);
        (twin.config, twin.met, twin.disk) = (self.config.clone(), self.met.clone(), copy.disk.fork());
        (twin.config.storage_id, twin.rng) = (u64::MAX, generator(self.setup.seed, "twin", self.starts as usize));
        twin
    }

    /// The disk is a copy, as when files are put back from a backup. Like the daemon, the peer can tell that much.
    pub fn mark_as_copy(&mut self) {
        self.config.storage_id = self.starts + 1;
    }
}
