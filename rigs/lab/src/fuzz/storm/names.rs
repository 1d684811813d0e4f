//! Renames, the trash and names that are used again. They draw on few names, so that peers which are apart collide.

use super::Storm;
use driftline_protocol::api::Filing;
use driftline_protocol::naming::pinned;
use rand::Rng;
use rand::seq::IndexedRandom;

const NAMES: [&str; 5] = ["log", "ice", "log (2)", "old/log", "old/ice"];

impl Storm {
    /// On a peer that is cut off, as often as not.
    pub(super) fn refile(&mut self, peer: usize) {
        let peer = self.adrift.choose(&mut self.rng).copied().filter(|_| self.rng.random()).unwrap_or(peer);
        let doc = pinned(self.documents.choose(&mut self.rng).expect("not empty")).into();
        let names = if self.choosing_chance > 0.0 { super::folders::NAMES } else { NAMES };
        let to = *names.choose(&mut self.rng).expect("not empty");
        let (what, filing) = match self.rng.random_range(0..12) {
            0..3 => ("fuzz: document renamed", Filing::Rename { doc, to: to.into() }),
            3 => ("fuzz: folder moved", Filing::MoveFolder { folder: "old".into(), to: String::new() }),
            4..7 => ("fuzz: document trashed", Filing::Trash { doc }),
            7..9 => ("fuzz: document restored", Filing::Restore { doc }),
            _ => return self.use_a_name(peer, to),
        };
        let is_done = matches!(self.fleet.file(peer, filing), Some(Ok(_)));
        *self.counts.entry(what).or_default() += u64::from(is_done);
    }

    /// Writes in whichever document has the name on this peer, or in a new one.
    fn use_a_name(&mut self, peer: usize, name: &str) {
        self.fleet.create(peer, name);
        let doc = self.fleet.shelves(peer).and_then(|mut shelves| shelves.listed.remove(name));
        doc.iter().for_each(|doc| self.writers.write(&mut self.rng, &mut self.fleet, peer, doc));
    }
}
