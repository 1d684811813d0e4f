//! The draws that make things large or links thin, so that a small fleet meets what an old and busy one would.

use super::Storm;
use crate::chance::generator;
use crate::fleet::{Crash, Plan};
use driftline_text::Splice;
use rand::Rng;
use rand::seq::IndexedRandom;

/// Each start that writes adds ten bytes to every later cut. The longer runs take seconds, so they are rare.
const RESTARTS: [(u32, f64); 3] = [(40, 0.85), (250, 0.14), (2000, 0.01)];

/// In one fleet of six, some sites or all take seconds over a single packet.
pub(super) fn draw_site_kbit(seed: u64) -> Vec<u32> {
    let (mut rng, mut kbit) = (generator(seed, "links", 0), Vec::from(Plan::USUAL_KBIT));
    if rng.random_ratio(1, 6) {
        kbit.truncate(rng.random_range(0..kbit.len()));
        kbit.push(*[2, 4, 12].choose(&mut rng).expect("not empty"));
    }
    kbit
}

impl Storm {
    /// Once in a seed at most.
    pub(super) fn restart_often(&mut self, peer: usize) -> bool {
        let doc = self.documents[0].clone();
        if self.counts.contains_key("fuzz: start that writes") || self.fleet.read(peer, &doc).is_none() {
            return false;
        }
        let (restarts, _) = *RESTARTS.choose_weighted(&mut self.rng, |&(_, weight)| weight).expect("not empty");
        for _ in 0..restarts {
            self.fleet.crash(peer, Crash::Kill);
            self.fleet.start(peer);
            let has_written = self.fleet.read(peer, &doc).is_some_and(|now| self.fleet.edit(peer, &now, Vec::new()));
            *self.counts.entry("fuzz: start that writes").or_default() += u64::from(has_written);
        }
        self.counts.insert("fuzz: thousands of restarts", (restarts >= 1000).into());
        true
    }

    /// A subscription names documents, and these have the longest names.
    pub(super) fn add_to_catalogue(&mut self, peer: usize) -> bool {
        for _ in 0..self.rng.random_range(1..6) {
            let name = format!("{:x>255}", self.rng.random_range(0..16));
            self.writers.write(&mut self.rng, &mut self.fleet, peer, &name);
            self.writers.write(&mut self.rng, &mut self.fleet, peer, &name);
        }
        self.fleet.is_awake(peer)
    }

    /// About as much as a change may hold under tiny limits, or more.
    pub(super) fn paste(&mut self, peer: usize) -> bool {
        let Some(now) = self.fleet.read(peer, &self.documents[0]) else { return false };
        let length = now.text.chars().count();
        if length > 300 {
            return false;
        }
        let (position, inserted) = (self.rng.random_range(0..=length), self.rng.random_range(100..400));
        let inserted = self.writers.fresh_text(inserted).into();
        self.writers.edit(&mut self.fleet, peer, &now, vec![Splice { position, deleted: 0, inserted }])
    }

    /// A peer that is cut off deletes a passage, and this one every other character of it. Issued again, the first
    /// delete is then as large as it can get.
    pub(super) fn delete_into_scraps(&mut self, peer: usize) -> bool {
        let (doc, deleted) = (self.documents[0].clone(), self.rng.random_range(60..120));
        let Some(&ship) = self.adrift.choose(&mut self.rng).filter(|_| !self.adrift.contains(&peer)) else {
            return false;
        };
        let delete = |position, deleted| Splice { position, deleted, inserted: "".into() };
        let passage = (ship, vec![delete(0, deleted)]);
        let scraps = Vec::from_iter((0..deleted / 2).map(|scrap| delete(scrap + 1, 1)));
        let mut edits = [passage].into_iter().chain(scraps.chunks(8).map(|patches| (peer, patches.to_vec())));
        edits.all(|(author, patches)| {
            let reach = patches.iter().map(|patch| patch.position + patches.len() * patch.deleted).max();
            let now = self.fleet.read(author, &doc).filter(|now| Some(now.text.chars().count()) >= reach);
            now.is_some_and(|now| self.writers.edit(&mut self.fleet, author, &now, patches))
        })
    }
}
