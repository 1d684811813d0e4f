//! Folders that are joined and dropped in the midst of all other faults.

use super::Storm;
use driftline_protocol::selection::TOP;
use rand::Rng;

pub const DOCUMENTS: [&str; 3] = ["a/log", "b/ice", "crew"];
/// What they are renamed to.
pub const NAMES: [&str; 5] = ["a/log", "b/log", "a/ice", "old/log", "log"];
const FOLDERS: [&str; 4] = ["a", "b", "old", TOP];

impl Storm {
    /// On any peer but the first, and the member whose disk is spared.
    pub(super) fn choose_folders(&mut self) {
        let peer = self.any_peer();
        if peer == 0 || self.spared == Some(peer) {
            return;
        }
        let some = Vec::from_iter(FOLDERS.into_iter().filter(|_| self.rng.random()));
        self.fleet.choose_folders(peer, self.rng.random_bool(0.85).then_some(&some));
        *self.counts.entry("fuzz: folders chosen").or_default() += 1;
    }
}
