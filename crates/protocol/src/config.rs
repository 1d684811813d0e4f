//! What a peer is told at each start. Unlike its disk, this is assumed to survive.

use crate::identity::{Invitation, Key, Profile};

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    /// Peers to ask, and to believe, while this one has no ledger: when it joins, or has lost its disk.
    pub contacts: Vec<Key>,
    /// Shown to a contact if the roster does not have this peer.
    pub invitation: Option<Invitation>,
    /// What documents that nobody is using may take in memory before they are put away.
    pub memory_budget_bytes: usize,
    /// Whether to emit [`Output::Witness`](crate::api::Output::Witness).
    pub witness: bool,
}

impl Config {
    pub const DEFAULT_MEMORY_BUDGET_BYTES: usize = 8 << 20;

    pub fn new(profile: Profile) -> Config {
        let memory_budget_bytes = Config::DEFAULT_MEMORY_BUDGET_BYTES;
        Config { profile, contacts: Vec::new(), invitation: None, memory_budget_bytes, witness: false }
    }
}
