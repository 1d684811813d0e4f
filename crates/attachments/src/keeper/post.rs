//! What goes into a pack for a site that has no link, and what it asks of that site.
//!
//! A request reaches the bytes by any mix of links and parcels. A pack asks for all that people have asked for and no link can
//! bring, wherever they are. Its reader takes that on as *errands*: it fetches them over its own links, and asks in its own packs.

use super::{Crew, Keeper};
use crate::Blob;
use crate::catalog::{Entry, State};
use crate::store::Disk;
use driftline_protocol::api::{Awaited, Wish};
use driftline_protocol::identity::PeerId;
use std::collections::{BTreeMap, BTreeSet};

/// A request can come back to a site that has passed it on. One that has been withdrawn dies out after so many parcels.
const MOST_HOPS: u8 = 6;

/// It names no blob, and says that the site does not know of all its files that they have been delivered.
const WHAT_DO_YOU_HAVE: Wish = Wish { hops: u8::MAX, name: 0 };

impl Blob {
    /// Its name in parcels.
    pub fn enclosure_name(self) -> u64 {
        u64::from_le_bytes(*self.hash().as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// A peer that only passes a request on may know no more than the tag.
    fn names(self) -> [u64; 2] {
        [self.enclosure_name(), self.tag.number()]
    }
}

/// What a site is to get.
pub struct Owed {
    /// Those that are here, the smallest first.
    pub blobs: Vec<Blob>,
    /// A link is bringing some more.
    pub is_more_coming: bool,
    /// How many more it has asked for.
    pub lacking: usize,
    /// How many files it gets news of, and has not asked for.
    pub unasked: usize,
}

impl<D: Disk> Keeper<D> {
    /// All that other sites have asked for in their last parcels.
    pub fn set_errands(&mut self, wishes: &[Wish]) {
        let mut errands = BTreeMap::new();
        for wish in wishes.iter().filter(|it| it.hops < MOST_HOPS) {
            errands.entry(wish.name).and_modify(|it: &mut u8| *it = (*it).min(wish.hops + 1)).or_insert(wish.hops + 1);
        }
        self.are_aims_stale |= self.errands != errands;
        self.errands = errands;
    }

    pub(super) fn errand_for(&self, blob: Blob) -> Option<u8> {
        blob.names().iter().filter_map(|name| self.errands.get(name)).min().copied()
    }

    /// For a pack to the site whose own wishes are `theirs`. People's requests come before previews, and the nearest first.
    pub fn wishes(&self, theirs: &[Wish]) -> Vec<Wish> {
        let known = self.catalog.kept_blobs().chain(self.store.blobs().iter().copied());
        let known = BTreeMap::from_iter(known.flat_map(|blob| blob.names().map(|name| (name, blob))));
        let name_of = |name| known.get(&name).map_or(name, |blob| blob.enclosure_name());
        let aims = || self.exchange.aims().iter().filter_map(|(&blob, aim)| Some((blob, aim.want?.request)));
        let own = aims().filter_map(|(blob, request)| Some((blob.enclosure_name(), request?)));
        let neighbours = self.exchange.requests().filter(|&(tag, _)| !self.exchange.is_offered(tag));
        // A peer with every folder has an aim for each errand that is still listed.
        let unlisted = self.errands.iter().filter(|_| !self.vantage.held.is_all()).map(|(&name, &hops)| (name, hops));
        let requests = own.chain(neighbours.map(|(tag, hops)| (tag.number(), hops))).chain(unlisted);
        let mut wishes = Vec::from_iter(requests.map(|(name, hops)| Wish { hops, name: name_of(name) }));
        wishes.sort();
        let previews = self.catalog.live().values().flat_map(|it| it.entries()).filter_map(|it| it.contents.preview);
        wishes.extend(previews.map(|blob| Wish { hops: 0, name: blob.enclosure_name() }));

        let is_at_hand = |blob: &Blob| self.store.is_whole(*blob) || self.exchange.is_offered(blob.tag);
        let (theirs, mut seen) =
            (BTreeMap::from_iter(theirs.iter().map(|it| (name_of(it.name), it.hops))), BTreeSet::new());
        let is_an_echo = |wish: &Wish| theirs.get(&wish.name).is_some_and(|&hops| hops < wish.hops);
        wishes.retain(|it| !known.get(&it.name).is_some_and(is_at_hand) && !is_an_echo(it) && seen.insert(it.name));
        if self.at_stake().next().is_some() {
            wishes.insert(0, WHAT_DO_YOU_HAVE);
        }
        wishes
    }

    /// The blobs of which this peer is to [say](crate::catalog::Changes::note_copy) that it has them, before it packs for a site.
    /// They were added by `its_peers`, or by one whose disk has gone. Of the others, that site knows a holder.
    pub fn copies_to_tell(&self, awaited: &Awaited, its_peers: &BTreeSet<PeerId>) -> Vec<Blob> {
        let Crew { here, gone, .. } = &self.crew;
        let is_due = |&blob: &Blob| {
            self.catalog.adders(blob).any(|(by, _)| its_peers.contains(&by) || !self.has_its_first_disk(by))
                && self.catalog.orders(blob).is_empty()
                && !self.unpackers(blob).any(|it| here.contains(&it) && !gone.contains(&it))
        };
        let is_asked = awaited.wishes.contains(&WHAT_DO_YOU_HAVE);
        self.store.blobs().iter().copied().take_while(|_| is_asked).filter(is_due).collect()
    }

    /// The previews of the files that a site has not heard of, and whatever it has asked for.
    pub fn owed_to(&self, awaited: &Awaited) -> Owed {
        let new = awaited.lines.iter().filter_map(|line| Entry::parse(line)).filter(|it| it.state == State::Live);
        let mut asked =
            BTreeSet::from_iter(awaited.wishes.iter().filter(|&&it| it != WHAT_DO_YOU_HAVE).map(|it| it.name));
        let mut names = BTreeSet::from_iter(new.clone().filter_map(|it| it.contents.preview).map(Blob::enclosure_name));
        names.extend(&asked);
        let is_owed = |blob: &Blob| blob.names().iter().any(|name| names.contains(name));
        let mut blobs = Vec::from_iter(self.store.blobs().iter().copied().filter(is_owed));
        blobs.iter().flat_map(|blob| blob.names()).for_each(|name| _ = asked.remove(&name));
        blobs.retain(|&blob| self.may_be_needed(blob));
        blobs.sort_by_key(|blob| blob.size());
        let unasked = BTreeSet::from_iter(new.map(|it| it.contents.file).filter(|it| it.size() > 0 && !is_owed(it)));
        let is_more_coming = self.exchange.aims().keys().any(|blob| is_owed(blob) && self.exchange.is_coming(*blob));
        Owed { blobs, is_more_coming, lacking: asked.len(), unasked: unasked.len() }
    }
}
