//! What can still be read from a table whose damage is beyond its parity.
//!
//! A page that fails redb's checksum is damaged, or is an older one whose successor the drive has dropped. The table's sums
//! say which values are in use, and those are taken wherever in the file they lie. Any other value is handed on as
//! damaged, and the protocol's checksums say which of its entries can still be read.

use super::blobs::{COMMITS, PIECES, SUMS, TAIL, TAILS, sum_of, take_length};
use super::protected::ProtectedFile;
use super::tree::{self, Belief, Entries, Entry, Pointer, Shape, Table};
use driftline_protocol::store::{Blob, DOUBT, DiskError, Kind, show_damage};
use redb::TableHandle;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Fails the protocol's checksum.
const LOST: [u8; 1] = [0];
const OF_TAILS: Shape = Shape { key_bytes: 8, value_bytes: None };
const OF_PIECES: Shape = Shape { key_bytes: 12, value_bytes: None };
const OF_SUMS: Shape = Shape { key_bytes: 12, value_bytes: Some(8) };

/// A blob's key, and the number of a piece or [`TAIL`].
type Name = (u64, u32);

pub struct Remains {
    file: ProtectedFile,
    /// Where each piece and tail is.
    places: BTreeMap<Name, Range<u64>>,
    /// The blobs that are known not to be as they were written.
    wrong: BTreeSet<u64>,
    /// Neither its tree nor a sum vouches for some value.
    is_in_doubt: bool,
    /// Nothing says that they are of the last commit.
    pub may_be_old: bool,
}

/// The trees of one commit.
#[derive(Clone, Copy, Default)]
struct Roots {
    tails: Option<Pointer>,
    pieces: Option<Pointer>,
    sums: Option<Pointer>,
    /// None if its page is damaged, or has been used again.
    commits: Option<u64>,
}

impl Roots {
    fn of(tables: &[Table], file: &ProtectedFile) -> Roots {
        let root = |name: &str| tables.iter().find(|table| table.0 == name.as_bytes()).map(|table| table.1);
        let commits = root(COMMITS.name()).and_then(|root| tree::lone_number(file, root));
        Roots { tails: root(TAILS.name()), pieces: root(PIECES.name()), sums: root(SUMS.name()), commits }
    }

    /// None unless the header and the page that it names agree.
    fn by_header(file: &ProtectedFile) -> Option<Roots> {
        let pointer = Pointer::in_header(&file.first_page())?;
        let page = pointer.read(file)?;
        tree::tables_in(&page).filter(|(_, used)| pointer.vouches_for(used)).map(|(tables, _)| Roots::of(&tables, file))
    }

    /// Each commit writes a list of tables, which stays until its page is used again. Returns those of the newest.
    fn by_search(file: &ProtectedFile) -> Vec<Roots> {
        let lists = tree::pages(file).filter_map(|(_, page)| Some(Roots::of(&tree::tables_in(&page)?.0, file)));
        let mut all = Vec::from_iter(lists);
        let newest = all.iter().filter_map(|roots| roots.commits).max();
        all.retain(|roots| roots.commits.is_some() && roots.commits == newest);
        all
    }

    /// A crash can leave one commit that the header does not name yet, but never two.
    fn is_overtaken_by(self, found: &[Roots]) -> bool {
        self.commits.is_some_and(|commits| found.iter().any(|it| it.commits > commits.checked_add(1)))
    }

    fn entries(self, file: &ProtectedFile, belief: Belief) -> [Entries; 3] {
        [(self.tails, OF_TAILS, belief), (self.pieces, OF_PIECES, belief), (self.sums, OF_SUMS, Belief::SoundPages)]
            .map(|(root, shape, belief)| Entries::under(root, shape, file, belief))
    }
}

/// Whether the file has later commits than its header names. It reads every page.
pub fn has_an_old_header(file: &ProtectedFile) -> bool {
    Roots::by_header(file).is_some_and(|roots| roots.is_overtaken_by(&Roots::by_search(file)))
}

impl Remains {
    /// The file must keep its writes in memory.
    pub fn of(file: ProtectedFile) -> Remains {
        let found = Roots::by_search(&file);
        let named = Roots::by_header(&file).filter(|roots| !roots.is_overtaken_by(&found));
        let ([tails, pieces, sums], may_be_old) = match named {
            Some(roots) => (roots.entries(&file, Belief::AnyPage), roots.commits.is_none_or(|it| it < file.commits())),
            None => {
                let found = found.into_iter().map(|roots| roots.entries(&file, Belief::SoundPages));
                let best = found.max_by_key(|trees| Reverse(trees.iter().map(|it| it.damaged_pages).sum::<usize>()));
                (best.unwrap_or_default(), true)
            }
        };
        let sum = |entry: &Entry| tree::read(&file, entry.place.clone())?.try_into().ok().map(u64::from_le_bytes);
        let mut sought = BTreeMap::from_iter(sums.all.iter().filter_map(|entry| Some((name(entry), sum(entry)?))));
        let (vouched, others): (Vec<_>, Vec<_>) =
            tails.all.into_iter().chain(pieces.all).partition(|entry| entry.is_vouched_for);

        let (listed, unlisted): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| sought.contains_key(&name(it)));
        // If the sums are all there, a value without one has been deleted, or damage has made up its key.
        let unlisted = if sums.damaged_pages == 0 { Vec::new() } else { unlisted };
        let is_in_doubt = !unlisted.is_empty();
        vouched.iter().for_each(|entry| _ = sought.remove(&name(entry)));
        let places = unlisted.into_iter().chain(listed).chain(vouched).map(|it| (name(&it), it.place)).collect();
        let mut remains = Remains { file, places, wrong: BTreeSet::new(), is_in_doubt, may_be_old };
        remains.search_for(sought);
        remains
    }

    /// Looks in every page that could be a leaf, in use or not, for values with these sums.
    fn search_for(&mut self, sought: BTreeMap<Name, u64>) {
        let mut found = FxHashMap::from_iter(sought.values().map(|&sum| (sum, None)));
        let mut look_at = |place: Range<u64>| {
            let sum = tree::read(&self.file, place.clone()).map(|value| sum_of(&value));
            sum.and_then(|sum| found.get_mut(&sum)).into_iter().for_each(|known| *known = Some(place.clone()));
        };
        sought.keys().filter_map(|name| self.places.get(name).cloned()).for_each(&mut look_at);
        for (offset, page) in tree::pages(&self.file).take_while(|_| !sought.is_empty()) {
            [OF_TAILS, OF_PIECES].into_iter().flat_map(|shape| shape.values_at(offset, &page)).for_each(&mut look_at);
        }
        for (name, sum) in sought {
            match found[&sum].clone() {
                Some(place) => _ = self.places.insert(name, place),
                None => _ = self.wrong.insert(name.0),
            }
        }
    }

    /// Fails if read errors, and not only damage, have kept something from being read so far.
    pub fn check(&self) -> Result<(), DiskError> {
        if self.file.has_failed() { Err(DiskError::Unreadable(super::BLOBS.into())) } else { Ok(()) }
    }

    /// The head is always among them, since a table without one would pass for a new one.
    pub fn keys(&self) -> BTreeSet<u64> {
        let of_blobs = self.places.keys().map(|&(key, _)| key).chain(self.wrong.iter().copied());
        of_blobs.chain([Kind::Head.slot(0).key()]).chain(self.is_in_doubt.then(|| DOUBT.key())).collect()
    }

    pub fn read(&self, key: u64) -> Blob {
        let (mut blob, mut next) = (Vec::new(), 0);
        for (&(_, number), place) in self.places.range((key, 0)..=(key, TAIL)) {
            blob.extend(if number == next || number == TAIL { &[][..] } else { &LOST });
            blob.extend(tree::read(&self.file, place.clone()).unwrap_or(LOST.into()));
            next = number.wrapping_add(1);
        }
        if take_length(&mut blob).is_none() {
            blob.extend(LOST);
        }
        if self.wrong.contains(&key) {
            show_damage(key, &mut blob);
        }
        blob.into()
    }
}

fn name(Entry { key, .. }: &Entry) -> Name {
    let number = key[8..].first_chunk().copied().map_or(TAIL, u32::from_le_bytes);
    (key.first_chunk().copied().map_or(0, u64::from_le_bytes), number)
}
