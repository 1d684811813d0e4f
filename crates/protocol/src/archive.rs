//! Cuts on disk. Their old streams lie there once, in the **archive**, and each cut is stored as its difference from that.
//!
//! The archive is a version that only grows. Each addition has a slot, and begins a **generation**. A stored cut names the
//! generation that it was coded against, which is today's archive without the later additions. So nothing is ever rewritten
//! or collected. The archive means nothing by itself: it may have ids that are in no cut.
//!
//! A start decodes it, and moves its old groups to the driver's swap file. Every cut shares them there.
//!
//! It is kept twice. If an addition is lost even so, the later ones go too, and the cuts that rest on them read as damaged.

use crate::codec::{decode_version, encode_version};
use crate::config::DecodedArchive;
use crate::store::{Damaged, Kind, Store};
use driftline_text::{Pager, StreamId, Version};
use serde::{Deserialize, Serialize};

/// A larger addition is made in several, so that none takes much memory to code.
const MOST_STREAMS_AT_ONCE: usize = 4096;

/// A start pages out after reading so many streams, which take 320 kB. A smaller archive stays in memory.
const STREAMS_WORTH_PAGING: usize = 1 << 15;

/// A cut as it is stored. It takes a byte or two for each stream that is recent, however old the fleet is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCut {
    generation: u32,
    /// What the archive has after this stream is left out, since the cut may be older than the archive.
    last: StreamId,
    difference: Vec<u8>,
    /// A generation's number is used again after damage.
    digest: [u8; 8],
}

impl StoredCut {
    /// It may add to the archive, so the result must not reach the disk before the next commit.
    pub fn new(store: &mut Store, cut: &Version) -> StoredCut {
        let (fresh, archived) = (cut.without(open(store)), &store.archive.ids);
        let unknown = fresh.streams().filter(|&stream| !archived.has_stream(stream)).count();
        // A stream that is still being written is in each addition again. That may at most double the archive.
        if unknown >= store.archive.least_streams && 2 * unknown >= fresh.stream_count() {
            add(store, &fresh);
        }
        store.archive.ids.share(cut);
        StoredCut::against(&store.archive.ids, store.archive.generation.unwrap_or_default(), cut)
    }

    /// One that spells out every stream, and so needs no archive.
    pub fn alone(cut: &Version) -> StoredCut {
        StoredCut::against(&Version::default(), 0, cut)
    }

    fn against(archived: &Version, generation: u32, cut: &Version) -> StoredCut {
        let last = cut.streams().next_back().unwrap_or(StreamId(0));
        let difference = encode_version(cut, &archived.within(&(StreamId(0)..=last)));
        StoredCut { generation, last, difference, digest: digest(cut) }
    }

    /// It reads each addition that has been made since it was stored, and shares its old groups with all other cuts.
    pub fn load(&self, store: &mut Store) -> Result<Version, Damaged> {
        let mut archived = open(store).within(&(StreamId(0)..=self.last));
        for later in (self.generation..store.archive.generation.unwrap_or_default()).rev() {
            archived = archived.without(&addition(store, later + 1)?);
        }
        let mut cut = decode_version(&self.difference, &archived).map_err(|_| Damaged)?;
        cut.share(&store.archive.ids);
        (digest(&cut) == self.digest).then_some(cut).ok_or(Damaged)
    }
}

fn digest(cut: &Version) -> [u8; 8] {
    *cut.digest().first_chunk().expect("a digest is longer")
}

/// The whole archive. The first call reads it, and deletes what follows any damage.
pub fn open(store: &mut Store) -> &Version {
    if store.archive.generation.is_none() {
        let (mut generation, mut unpaged) = (0, 0);
        for number in store.numbers(Kind::Archive) {
            match addition(store, number) {
                Ok(ids) if number == generation + 1 => {
                    store.archive.ids.merge(&ids);
                    (generation, unpaged) = (number, unpaged + ids.stream_count());
                }
                _ => store.delete(Kind::Archive.slot(number)),
            }
            if unpaged >= STREAMS_WORTH_PAGING {
                unpaged = 0;
                page_out(store);
            }
        }
        store.archive.generation = Some(generation);
    }
    &store.archive.ids
}

fn page_out(store: &mut Store) {
    if store.archive.pager.is_none() {
        store.archive.pager = store.take_swap_file().map(Pager::new);
    }
    if let Some(pager) = &store.archive.pager {
        store.archive.ids.page_out(pager);
    }
}

/// Adds those of `ids` that it lacks.
pub fn add(store: &mut Store, ids: &Version) {
    let fresh = ids.without(open(store));
    for part in fresh.parts(MOST_STREAMS_AT_ONCE) {
        let generation = store.archive.generation.unwrap_or_default() + 1;
        store.put(Kind::Archive.slot(generation), &encode_version(&part, &Version::default()));
        store.archive.generation = Some(generation);
    }
    store.archive.ids.merge(&fresh);
}

fn addition(store: &mut Store, generation: u32) -> Result<Version, Damaged> {
    let decoded = store.archive.decoded.clone();
    let bytes = store.try_read(Kind::Archive.slot(generation))?.ok_or(Damaged)?;
    let known = decoded.find(&bytes).cloned();
    known.map_or_else(|| decode_version(&bytes, &Version::default()).map_err(|_| Damaged), Ok)
}

/// The additions on this disk, for peers that start from copies of it. They share what they can with `like`.
pub fn decode(store: &mut Store, like: &Version) -> DecodedArchive {
    let numbers = store.numbers(Kind::Archive);
    let decode_one = |number| {
        let mut ids = addition(store, number).ok()?;
        ids.share(like);
        Some((blake3::hash(&store.try_read(Kind::Archive.slot(number)).ok()??), ids))
    };
    DecodedArchive(numbers.into_iter().filter_map(decode_one).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryDisk, encode};
    use driftline_text::{Span, SwapFile};
    use std::sync::{Arc, Mutex};

    /// Each stream goes on growing for a while after the next has begun.
    fn cut_after(starts: u32) -> Version {
        let stream = |start: u32| StreamId::grouped((start / 256) as u16, (start % 40) as u16, start);
        (0..starts).map(|start| Span::new(stream(start), 0..u64::from(starts - start).min(100))).collect()
    }

    fn store_of_cuts(disk: &MemoryDisk) -> Vec<(Version, StoredCut)> {
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        let cuts = [0, 10, 5_000, 5_100, 5_400, 4_900, 9_000, 9_001].map(cut_after);
        let stored = cuts.map(|cut| (StoredCut::new(&mut store, &cut), cut)).map(|(stored, cut)| (cut, stored));
        store.commit().unwrap();
        stored.into()
    }

    #[test]
    fn cuts_of_any_age_are_short_and_come_back_after_a_restart() {
        let disk = MemoryDisk::new();
        let cuts = store_of_cuts(&disk);
        let mut store = Store::open(Box::new(disk)).unwrap();
        for (cut, stored) in cuts {
            assert!(encode(&stored).len() < 1500, "{}", encode(&stored).len());
            assert_eq!(stored.load(&mut store), Ok(cut));
        }
    }

    #[derive(Clone, Default)]
    struct FileInMemory(Arc<Mutex<Vec<u8>>>);

    impl SwapFile for FileInMemory {
        fn write_at(&self, _: u64, bytes: &[u8]) -> bool {
            self.0.lock().unwrap().extend(bytes);
            true
        }

        fn read_at(&self, offset: u64, out: &mut [u8]) -> bool {
            out.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..out.len()]);
            true
        }
    }

    #[test]
    fn a_start_pages_old_streams_out_and_nothing_is_committed_once_they_cannot_be_read() {
        let (disk, cut, file) = (MemoryDisk::new(), cut_after(100_000), FileInMemory::default());
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        let stored = StoredCut::new(&mut store, &cut);
        store.commit().unwrap();

        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        store.archive.pager = Some(Pager::new(Box::new(file.clone())));
        let loaded = stored.load(&mut store).unwrap();
        assert!(file.0.lock().unwrap().len() > 600_000);
        assert!(loaded.spans().eq(cut.spans()));
        store.commit().unwrap();

        file.0.lock().unwrap().fill(0);
        let wrong = Version::from_iter(loaded.spans());
        assert_ne!(wrong, cut);
        StoredCut::new(&mut store, &wrong);
        assert!(store.commit().is_err());
        assert_eq!(open(&mut Store::open(Box::new(disk)).unwrap()), &cut);
    }

    #[test]
    fn a_lost_addition_damages_the_later_cuts_and_never_changes_one() {
        let disk = MemoryDisk::new();
        let cuts = store_of_cuts(&disk);
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        store.delete(Kind::Archive.slot(3));
        store.commit().unwrap();
        let mut store = Store::open(Box::new(disk)).unwrap();
        StoredCut::new(&mut store, &cut_after(20_000));
        let mut damaged = 0;
        for (cut, stored) in cuts {
            // A later cut may still come out right, from what has taken the lost addition's number.
            match stored.load(&mut store) {
                Err(Damaged) if stored.generation >= 3 => damaged += 1,
                loaded => assert_eq!(loaded, Ok(cut)),
            }
        }
        assert!(damaged > 0);
    }
}
