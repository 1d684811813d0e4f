//! Stories in which some sites have only parcels, which any laptop packs or unpacks, and which come late, twice or never.
//! Disks are tight, and laptops are replaced as soon as they warn of nothing.

use super::{Counts, Play, begin, has_copy};
use crate::tables::{FOLDERS, OPERATOR};
use driftline_attachments::RANGE_BYTES;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

/// A request may go by way of the base, and its bytes come back the same way.
const ROUNDS: usize = 3;

pub fn play_by_post(seed: u64, counts: &mut Counts) {
    let mut play = begin(seed, counts, 2 + seed as usize % 5);
    let sites = play.fleet.tariffs.len();
    let first_camp = play.fleet.rng.random_range(1..sites);
    play.link_all_but_camps(first_camp);
    play.go_on(|play| play.act_by_post(first_camp));
    play.check_that_parcels_bring_what_is_asked_for(first_camp);
    play.heal();
    play.check_the_end();
}

impl Play<'_> {
    /// The sites before `first_camp` are linked to the operator's.
    fn link_all_but_camps(&mut self, first_camp: usize) {
        let site = |peer: usize| self.fleet.peers[peer].site;
        // The first laptops are one at each site.
        let parent = |peer| if peer == site(peer) { (peer < first_camp).then_some(OPERATOR) } else { Some(site(peer)) };
        let tree = Vec::from_iter((1..self.fleet.peers.len()).filter_map(|peer| Some([parent(peer)?, peer])));
        self.fleet.set_links(&tree);
    }

    fn anyone_at(&mut self, site: usize) -> usize {
        let peers = &self.fleet.peers;
        (0..peers.len()).filter(|&it| peers[it].site == site).choose(&mut self.fleet.rng).unwrap()
    }

    fn unpack_anywhere(&mut self, parcel: &crate::post::Parcel) {
        let reader = self.anyone_at(parcel.to);
        let [kept, refused] = self.fleet.unpack(reader, parcel);
        self.count("enclosure kept", kept > 0);
        self.count("no room for an enclosure", refused > 0);
        self.count("enclosure kept by a second laptop", kept > 0 && reader != parcel.to);
    }

    /// The core has a laptop that packs join its shipmates' folders, and the driver waits a little for what is coming.
    fn gather(&mut self, packer: usize) {
        let fleet = &mut self.fleet;
        let mates =
            Vec::from_iter((0..fleet.peers.len()).filter(|&it| fleet.peers[it].site == fleet.peers[packer].site));
        let is_lacked = |it: &&str| {
            !fleet.tables.holds(packer, Some(it)) && mates.iter().any(|&mate| fleet.tables.holds(mate, Some(it)))
        };
        for folder in Vec::from_iter(FOLDERS.into_iter().filter(is_lacked)) {
            fleet.tables.join_folder(packer, folder);
            fleet.stir(packer);
            fleet.drain();
        }
    }

    fn send(&mut self, from: usize, to: usize, arrives: f64) {
        let packer = self.anyone_at(from);
        self.gather(packer);
        let mut parcels = self.fleet.pack(packer, to);
        parcels.shuffle(&mut self.fleet.rng);
        for parcel in parcels {
            let has_come = self.fleet.rng.random_bool(arrives);
            self.count("parcel lost or late", !has_come);
            if has_come {
                self.unpack_anywhere(&parcel);
            }
        }
    }

    fn act_by_post(&mut self, first_camp: usize) {
        let (rng, sites, peers) = (&mut self.fleet.rng, self.fleet.tariffs.len(), self.fleet.peers.len());
        let (peer, camp) = (rng.random_range(0..peers), rng.random_range(first_camp..sites));
        let (other, arrives) = ((camp + rng.random_range(1..sites)) % sites, *[0.0, 0.6, 1.0].choose(rng).unwrap());
        match rng.random_range(0..100) {
            0..9 => self.send(camp, other, arrives),
            9..18 => self.send(other, camp, arrives),
            18..24 => self.fleet.post.parcels.choose(rng).cloned().iter().for_each(|it| self.unpack_anywhere(it)),
            24..32 => self.request(peer),
            32..36 => self.add(peer),
            36..39 => {
                let mut volume = self.fleet.peers[peer].disk.0.borrow_mut();
                volume.capacity = rng.random_bool(0.6).then(|| volume.used() + rng.random_range(0..4 * RANGE_BYTES));
                drop(volume);
                self.fleet.peers[peer].keeper.try_again();
            }
            39..43 => self.replace_if_it_is_safe(peer),
            _ => self.act_on_tables(),
        }
    }

    /// As the operator's guide has it.
    fn replace_if_it_is_safe(&mut self, peer: usize) {
        self.fleet.share_all_tables();
        self.fleet.advance(peer);
        let keeper = &self.fleet.peers[peer].keeper;
        if self.fleet.tables.is_in_step(peer) && keeper.at_stake().next().is_none() {
            self.count("replaced a laptop that had files", !keeper.store().blobs().is_empty());
            self.fleet.replace(peer);
        }
    }

    /// With no link to any camp, whichever laptops do the post.
    fn check_that_parcels_bring_what_is_asked_for(&mut self, first_camp: usize) {
        let (peers, sites) = (0..self.fleet.peers.len(), self.fleet.tariffs.len());
        for peer in &mut self.fleet.peers {
            peer.disk.0.borrow_mut().capacity = None;
            peer.keeper.try_again();
        }
        peers.clone().for_each(|peer| self.fleet.tables.set_removed(peer, false));
        let asker = self.fleet.rng.random_range(peers.clone());
        self.fleet.rest();
        let keeper = &mut self.fleet.peers[asker].keeper;
        let listed = Vec::from_iter(keeper.catalog().live().values().flat_map(|it| it.entry().contents.blobs()));
        listed.iter().for_each(|&blob| keeper.request(blob, true).unwrap());
        let lacked = listed.iter().filter(|&&it| !keeper.store().is_whole(it)).count();
        self.count("asked by parcel", lacked > 0 && self.fleet.peers[asker].site >= first_camp);
        for (camp, is_outward) in (0..ROUNDS).flat_map(|_| first_camp..sites).flat_map(|it| [(it, false), (it, true)]) {
            self.fleet.drain();
            if is_outward { self.send(OPERATOR, camp, 1.0) } else { self.send(camp, OPERATOR, 1.0) }
        }
        self.fleet.drain();
        for blob in listed.into_iter().filter(|&blob| peers.clone().any(|it| has_copy(&self.fleet, it, blob))) {
            assert!(has_copy(&self.fleet, asker, blob), "no parcel brings {asker} {blob:?}: {}", self.story_of(blob));
        }
    }
}
