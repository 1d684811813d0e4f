//! Relaying a blob for which this disk has no room. Only the next few ranges that each neighbour waits for are fetched, and
//! they are held in memory until they have left. So neighbours that are far apart in it cost the link a copy each.
//!
//! Nothing here is verified, since the peer that stores a range does that.

use crate::Blob;
use crate::blob::Tag;
use crate::store::{Disk, Store};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// For one transfer.
const MOST_RANGES_AHEAD: usize = 16;
/// For all, which is 8 MiB. But each transfer always has one.
const MOST_RANGES: usize = 512;

/// By range. None for one that has yet to come.
type Slices = BTreeMap<u32, Option<Vec<u8>>>;

#[derive(Default)]
pub struct Passing(BTreeMap<Blob, Slices>);

impl Passing {
    pub fn has(&self, blob: Blob) -> bool {
        self.0.contains_key(&blob)
    }

    /// Says which blob with that tag is passed on, if any. Returns whether that is news.
    pub fn set(&mut self, tag: Tag, blob: Option<Blob>) -> bool {
        let is_news = self.0.range(Blob::tagged(tag)).next().map(|(&it, _)| it) != blob;
        if is_news {
            self.0.extract_if(Blob::tagged(tag), |_, _| true).for_each(drop);
            self.0.extend(blob.map(|blob| (blob, Slices::new())));
        }
        is_news
    }

    /// Keeps places for the first of the ranges that each transfer is `owed`, and drops all else.
    pub fn follow<'a>(&mut self, owed: impl Iterator<Item = (Blob, &'a VecDeque<u32>)>, store: &Store<impl Disk>) {
        if self.0.is_empty() {
            return;
        }
        let transfers = Vec::from_iter(owed.filter(|&(blob, _)| self.has(blob)));
        let ahead = (MOST_RANGES / transfers.len().max(1)).clamp(1, MOST_RANGES_AHEAD);
        let next = transfers.iter().flat_map(|&(blob, owed)| owed.iter().take(ahead).map(move |&range| (blob, range)));
        let next = BTreeSet::from_iter(next.filter(|&(blob, range)| !store.has_range(blob, range)));
        for (&blob, slices) in &mut self.0 {
            slices.retain(|&range, _| next.contains(&(blob, range)));
            next.range((blob, 0)..=(blob, u32::MAX)).for_each(|&(_, range)| _ = slices.entry(range).or_default());
        }
    }

    /// The ranges to ask for. None unless the blob is passed on.
    pub fn lacking(&self, blob: Blob) -> Option<impl Iterator<Item = u32>> {
        Some(self.0.get(&blob)?.iter().filter(|(_, slice)| slice.is_none()).map(|(&range, _)| range))
    }

    /// One that nobody waits for any more is dropped.
    pub fn hold(&mut self, blob: Blob, range: u32, slice: Vec<u8>) {
        if let Some(place) = self.0.get_mut(&blob).and_then(|it| it.get_mut(&range)) {
            *place = Some(slice);
        }
    }

    pub fn slice(&self, blob: Blob, range: u32) -> Option<&[u8]> {
        self.0.get(&blob)?.get(&range)?.as_deref()
    }
}
