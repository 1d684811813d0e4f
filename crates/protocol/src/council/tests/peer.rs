//! A peer without documents: its edits are bare ids, which live and die by the rules of the real ones.

use crate::change::Index;
use crate::council::Council;
use crate::identity::{Key, Profile};
use crate::ledger::Ledger;
use crate::store::{MemoryDisk, Store};
use crate::time::Time;
use driftline_text::{Id, Version};
use std::collections::BTreeMap;

/// One copy of an edit.
#[derive(Clone, Copy, Debug)]
pub struct Issue {
    pub basis: Index,
    /// The claim under which it was issued again, or zero.
    pub claim: Index,
}

#[derive(Clone, Default)]
pub struct ModelReplica {
    pub have: Version,
    /// What it holds beyond the cut.
    pub tail: BTreeMap<Id, Issue>,
    pub read: Index,
    pub held: Index,
}

impl ModelReplica {
    pub fn add(&mut self, id: Id, issue: Issue) {
        self.have.insert(id.into());
        self.tail.insert(id, issue);
    }

    /// Withdraws what is dead.
    pub fn read(&mut self, ledger: &Ledger) {
        let (cut, claims) = (&ledger.newest().cut, ledger.claims_after(self.read));
        let mut dead = Version::default();
        self.tail.retain(|&id, issue| {
            let is_late = issue.basis < ledger.stable().index && !cut.contains(id);
            if is_late || claims.clone().any(|(_, claim)| claim.ids.contains(id)) {
                dead.insert(id.into());
            }
            !dead.contains(id) && !cut.contains(id)
        });
        (self.have, self.read) = (self.have.without(&dead), ledger.index());
    }
}

pub struct Peer {
    pub profile: Profile,
    pub contacts: Vec<Key>,
    pub disk: MemoryDisk,
    pub replica: ModelReplica,
    pub running: Option<Running>,
    /// Peers on one side reach each other.
    pub side: u8,
    /// Its replica is busy, and reads no ledger until then.
    pub busy_until: Time,
    pub sent_bytes: usize,
    /// Updates of the ledger are stuck on their way to it.
    pub awaits_updates: bool,
    /// Its messages of more than so many bytes never arrive.
    pub longest_message: usize,
    /// The rest are so much later.
    pub queueing: std::time::Duration,
}

pub struct Running {
    pub council: Council,
    pub store: Store,
    pub next_id: Id,
    pub acknowledged: Option<(Index, Version)>,
}

impl Peer {
    pub fn new(profile: Profile, disk: MemoryDisk) -> Peer {
        let (replica, busy_until) = (ModelReplica::default(), Time::default());
        Peer {
            profile,
            contacts: Vec::new(),
            disk,
            replica,
            running: None,
            side: 0,
            busy_until,
            sent_bytes: 0,
            awaits_updates: false,
            longest_message: usize::MAX,
            queueing: Default::default(),
        }
    }

    pub fn ledger(&self) -> Option<&Ledger> {
        self.running.as_ref()?.council.ledger()
    }
}

pub fn profile(number: usize, site: usize) -> Profile {
    let key = crate::ledger::tests::secret(number as u16).key();
    let (name, site) = (format!("peer {number}"), format!("site {site}"));
    Profile {
        key,
        name,
        site,
        address: None,
        local_address: None,
        up_kbit: 352,
        down_kbit: 352,
        found_kbit: None,
        metered: false,
        rules_revision: 0,
        release: None,
        partial: false,
        instance: Default::default(),
    }
}
