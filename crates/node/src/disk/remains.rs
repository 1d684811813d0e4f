//! What can still be read from a table whose damage is beyond its parity.
//!
//! Damaged bytes are handed on as they are, and the protocol's checksums say whose they were.

use super::blobs::{COMMITS, PIECES, TAILS, take_length};
use super::pages::PAGE_BYTES;
use super::protected::ProtectedFile;
use super::tree::{self, Belief, Entries, Pointer, Table};
use driftline_protocol::store::{Blob, DiskError, Kind};
use redb::{StorageBackend, TableHandle};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Fails the protocol's checksum.
const LOST: [u8; 1] = [0];

pub struct Remains {
    file: ProtectedFile,
    tails: BTreeMap<u64, Range<u64>>,
    pieces: BTreeMap<(u64, u32), Range<u64>>,
    /// Nothing says that they are of the last commit.
    pub may_be_old: bool,
}

/// The trees of one commit.
#[derive(Clone, Copy, Default)]
struct Roots {
    tails: Option<Pointer>,
    pieces: Option<Pointer>,
    /// None if its page is damaged, or has been used again.
    commits: Option<u64>,
}

impl Roots {
    fn of(tables: &[Table], file: &ProtectedFile) -> Roots {
        let root = |name: &str| tables.iter().find(|table| table.0 == name.as_bytes()).map(|table| table.1);
        let commits = root(COMMITS.name()).and_then(|root| tree::lone_number(file, root));
        Roots { tails: root(TAILS.name()), pieces: root(PIECES.name()), commits }
    }

    /// None unless the header and the page that it names agree.
    fn by_header(file: &ProtectedFile) -> Option<Roots> {
        let pointer = Pointer::in_header(&file.first_page())?;
        let page = pointer.read(file)?;
        tree::tables_in(&page).filter(|(_, used)| pointer.vouches_for(used)).map(|(tables, _)| Roots::of(&tables, file))
    }

    /// Each commit writes a list of tables, which stays until its page is used again. Returns those of the newest.
    fn by_search(file: &ProtectedFile) -> Vec<Roots> {
        let offsets = (0..file.len().unwrap_or(0)).step_by(PAGE_BYTES);
        let pages = offsets.filter_map(|offset| tree::read(file, offset..offset + PAGE_BYTES as u64));
        let mut all = Vec::from_iter(pages.filter_map(|page| Some(Roots::of(&tree::tables_in(&page)?.0, file))));
        let newest = all.iter().filter_map(|roots| roots.commits).max();
        all.retain(|roots| roots.commits.is_some() && roots.commits == newest);
        all
    }

    fn entries(self, file: &ProtectedFile, belief: Belief) -> [Entries; 2] {
        [(self.tails, 8), (self.pieces, 12)].map(|(root, key_bytes)| Entries::under(root, key_bytes, file, belief))
    }
}

impl Remains {
    /// The file must keep its writes in memory.
    pub fn of(file: ProtectedFile) -> Remains {
        let ([tails, pieces], may_be_old) = match Roots::by_header(&file) {
            Some(roots) => (roots.entries(&file, Belief::AnyPage), roots.commits.is_some_and(|it| it < file.commits())),
            None => {
                let found = Roots::by_search(&file).into_iter().map(|roots| roots.entries(&file, Belief::SoundPages));
                let best = found.max_by_key(|[tails, pieces]| Reverse(tails.damaged_pages + pieces.damaged_pages));
                (best.unwrap_or_default(), true)
            }
        };
        let blob = |key: &[u8]| key.first_chunk().copied().map_or(0, u64::from_le_bytes);
        let piece = |key: &[u8]| (blob(key), key.last_chunk().copied().map_or(0, u32::from_le_bytes));
        let tails = tails.places.into_iter().map(|(key, place)| (blob(&key), place)).collect();
        let pieces = pieces.places.into_iter().map(|(key, place)| (piece(&key), place)).collect();
        Remains { file, tails, pieces, may_be_old }
    }

    /// Fails if read errors, and not only damage, have kept something from being read so far.
    pub fn check(&self) -> Result<(), DiskError> {
        if self.file.has_failed() { Err(DiskError::Unreadable(super::BLOBS.into())) } else { Ok(()) }
    }

    /// The head is always among them, since a table without one would pass for a new one.
    pub fn keys(&self) -> BTreeSet<u64> {
        let of_pieces = self.pieces.keys().map(|&(key, _)| key);
        self.tails.keys().copied().chain(of_pieces).chain([Kind::Head.slot(0).key()]).collect()
    }

    pub fn read(&self, key: u64) -> Blob {
        let (mut blob, mut next) = (Vec::new(), 0);
        let read = |place: &Range<u64>| tree::read(&self.file, place.clone()).unwrap_or(LOST.into());
        for (&(_, number), place) in self.pieces.range((key, 0)..=(key, u32::MAX)) {
            blob.extend(if number == next { &[][..] } else { &LOST });
            blob.extend(read(place));
            next = number.wrapping_add(1);
        }
        blob.extend(self.tails.get(&key).map(read).unwrap_or_default());
        if take_length(&mut blob).is_none() {
            blob.extend(LOST);
        }
        blob.into()
    }
}
