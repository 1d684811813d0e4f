//! The draws that make things large or links thin, so that a small fleet meets what an old and busy one would.

use super::Storm;
use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan};
use crate::host::Order;
use driftline_text::Splice;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;

/// Each start that writes adds ten bytes to every later cut. The longer runs take seconds, so they are rare.
const RESTARTS: [(u32, f64); 3] = [(40, 0.85), (250, 0.14), (2000, 0.01)];
/// Nothing is pasted into a longer one, since the checks go through every text again and again.
const LONGEST_TEXT: usize = 300;
pub(super) const THIN_KBIT: [u32; 3] = [2, 4, 12];
/// For a removal, and the checkpoints that make stable what was deleted meanwhile.
const CLEANUP_TAKES: Duration = Duration::from_secs(100);

/// In one fleet of three, some disks are slow. So much happens, crashes included, while writes are not durable yet.
pub(super) fn draw_sync_times(seed: u64, fleet: &mut Fleet) {
    let mut rng = generator(seed, "syncs", 0);
    if rng.random_ratio(1, 3) {
        for peer in fleet.peers() {
            fleet.set_sync_time(peer, Duration::from_millis(*[2, 30, 100, 400].choose(&mut rng).expect("not empty")));
        }
    }
}

/// In one fleet of six, some sites or all take seconds over a single packet. In one of the other eight, some or all
/// are told no rate.
pub(super) fn draw_site_kbit(seed: u64) -> Vec<u32> {
    let (mut rng, mut kbit) = (generator(seed, "links", 0), Vec::from(Plan::USUAL_KBIT));
    if rng.random_ratio(1, 6) {
        kbit.truncate(rng.random_range(0..kbit.len()));
        kbit.push(*THIN_KBIT.choose(&mut rng).expect("not empty"));
    } else if rng.random_ratio(1, 8) {
        kbit.truncate(rng.random_range(0..kbit.len()));
        kbit.push(0);
    }
    kbit
}

impl Storm {
    /// Once in a seed at most.
    pub(super) fn restart_often(&mut self, peer: usize) -> bool {
        let (restarts, _) = *RESTARTS.choose_weighted(&mut self.rng, |&(_, weight)| weight).expect("not empty");
        self.restart_and_write(peer, restarts)
    }

    /// A ship on a thin link is removed, and the ledger grows by more than that link carries in a moment.
    pub(super) fn outgrow_a_ship(&mut self, ashore: usize) -> bool {
        let thinnest = *self.plan.site_kbit.last().expect("not empty");
        let ship = (0..self.invited).max_by_key(|&peer| self.plan.sites[peer]).expect("there is a peer");
        let is_thin = THIN_KBIT[..2].contains(&thinnest) && self.plan.sites[ship] + 1 >= self.plan.site_kbit.len();
        if !is_thin || !self.maroon(ship) || self.adrift.contains(&ashore) || !self.restart_and_write(ashore, 150) {
            return false;
        }
        self.fleet.crash(ship, Crash::Kill);
        self.fleet.run_for(CLEANUP_TAKES);
        true
    }

    /// A ship on a thin link has pastes to fetch or to hand in, and a few contacts that end while they cross. After each,
    /// either end may be switched off, the ship may be removed, and the text moves on.
    pub(super) fn cut_a_transfer_short(&mut self, ashore: usize) -> bool {
        let ship = (0..self.invited).max_by_key(|&peer| self.plan.sites[peer]).expect("there is a peer");
        let is_thin = THIN_KBIT.contains(&self.plan.kbit_of(self.plan.sites[ship]));
        let is_first = self.counts.get("fuzz: transfer cut short").is_none_or(|&times| times == 0);
        if !is_thin || !is_first || self.plan.sites[ashore] == self.plan.sites[ship] || !self.fleet.is_awake(ship) {
            return false;
        }
        let (doc, [author, reader]) =
            (self.documents[0].clone(), *[[ashore, ship], [ship, ashore]].choose(&mut self.rng).expect("not empty"));
        self.fleet.crash(reader, Crash::Kill);
        for _ in 0..3 {
            let Some(now) = self.fleet.read(author, &doc) else { break };
            let inserted = self.writers.fresh_text(200).into();
            self.writers.edit(&mut self.fleet, author, &now, vec![Splice { position: 0, deleted: 0, inserted }]);
        }
        self.fleet.run_for(CLEANUP_TAKES);
        let counted = |fleet: &mut Fleet| {
            let counts = fleet.counts();
            ["part of a transfer kept", "base resumed", "large change resumed"].map(|name| counts.get(name).copied())
        };
        for _ in 0..self.rng.random_range(1..4) {
            [ashore, ship].into_iter().for_each(|peer| self.fleet.start(peer));
            let before = counted(&mut self.fleet);
            for _ in 0..600 {
                self.fleet.run_for(Duration::from_millis(100));
                if counted(&mut self.fleet) != before {
                    break;
                }
            }
            match self.rng.random_range(0..4) {
                0 => self.fleet.pause(ship),
                1 => self.fleet.crash(ship, Crash::PowerLoss),
                2 => self.fleet.crash(ashore, Crash::PowerLoss),
                _ => [ashore, ship].into_iter().for_each(|peer| self.fleet.crash(peer, Crash::Kill)),
            }
            self.fleet.start(ashore);
            self.writers.write(&mut self.rng, &mut self.fleet, ashore, &doc);
            if !self.fleet.is_awake(ship) && self.rng.random_ratio(1, 3) {
                self.order(Order::Remove(vec![ship]), &[ship]);
            }
            self.fleet.run_for(CLEANUP_TAKES);
        }
        if self.rng.random() {
            self.fleet.start(ship);
        }
        true
    }

    fn restart_and_write(&mut self, peer: usize, restarts: u32) -> bool {
        let doc = self.documents[0].clone();
        if self.counts.contains_key("fuzz: start that writes") || self.fleet.read(peer, &doc).is_none() {
            return false;
        }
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
        let (characters, place) = (self.rng.random_range(100..400), self.rng.random_range(0..LONGEST_TEXT));
        self.insert(peer, characters, place)
    }

    fn insert(&mut self, peer: usize, characters: u32, place: usize) -> bool {
        let Some(now) = self.fleet.read(peer, &self.documents[0]) else { return false };
        let length = now.text.chars().count();
        if length > LONGEST_TEXT {
            return false;
        }
        let position = place % (length + 1);
        let inserted = self.writers.fresh_text(characters).into();
        self.writers.edit(&mut self.fleet, peer, &now, vec![Splice { position, deleted: 0, inserted }])
    }

    /// A removed ship deletes a passage, and this peer every other character of it. Issued again, the ship's delete is
    /// then as large as it can get.
    pub(super) fn delete_into_scraps(&mut self, peer: usize) -> bool {
        let (doc, deleted, ship) = (self.documents[0].clone(), self.rng.random_range(60..130), self.any_peer());
        if ship == peer || !self.insert(peer, deleted as u32, 0) {
            return false;
        }
        self.fleet.run_for(Duration::from_secs(5));
        if !self.maroon(ship) {
            return false;
        }
        let delete = |position, deleted| Splice { position, deleted, inserted: "".into() };
        let passage = (ship, vec![delete(0, deleted)]);
        let scraps = Vec::from_iter((0..deleted / 2).map(|scrap| delete(scrap + 1, 1)));
        let mut edits = [passage].into_iter().chain(scraps.chunks(8).map(|patches| (peer, patches.to_vec())));
        let are_saved = edits.all(|(author, patches)| {
            let reach = patches.iter().map(|patch| patch.position + patches.len() * patch.deleted).max();
            let now = self.fleet.read(author, &doc).filter(|now| Some(now.text.chars().count()) >= reach);
            now.is_some_and(|now| self.writers.edit(&mut self.fleet, author, &now, patches))
        });
        self.fleet.run_for(CLEANUP_TAKES);
        are_saved
    }
}
