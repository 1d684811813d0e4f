//! Reading redb's trees without redb, for a file in which it has found damage. The format is in its `docs/design.md`.
//!
//! redb needs its header and its own records to be sound, may panic on a damaged page, and fills as much memory as a
//! damaged pointer says. Here any bytes will do.

use super::pages::PAGE_BYTES;
use super::protected::ProtectedFile;
use redb::StorageBackend;
use rustc_hash::FxHashSet;
use std::ops::Range;
use twox_hash::XxHash3_128;

const LEAF: u8 = 1;
const BRANCH: u8 = 2;
const PAGES_PER_REGION: u64 = 1 << 20;
/// None of our pages is larger than a piece of a blob.
const LARGEST_PAGE_BYTES: u64 = 256 << 10;

/// Where a page is, and the checksum that it should have.
#[derive(Clone, Copy)]
pub struct Pointer {
    offset: u64,
    len: u64,
    checksum: u128,
}

impl Pointer {
    fn new(place: &[u8], checksum: &[u8]) -> Option<Pointer> {
        let (place, checksum) = (u64::from_le_bytes(*place.first_chunk()?), *checksum.first_chunk()?);
        let (order, region) = (place >> 59, place >> 20 & 0xf_ffff);
        let page = 1 + region * PAGES_PER_REGION + ((place & 0xf_ffff >> order) << order);
        let (offset, len) = (page * PAGE_BYTES as u64, (PAGE_BYTES as u64) << order);
        Some(Pointer { offset, len, checksum: u128::from_le_bytes(checksum) })
    }

    /// A root has its checksum right after its place.
    fn to_root(bytes: &[u8]) -> Option<Pointer> {
        Pointer::new(bytes, bytes.get(8..)?)
    }

    /// To the list of tables that the file's header names as the newest.
    pub fn in_header(header: &[u8; PAGE_BYTES]) -> Option<Pointer> {
        Pointer::to_root(&header[72 + 128 * usize::from(header[9] & 1)..])
    }

    pub fn read(&self, file: &ProtectedFile) -> Option<Vec<u8>> {
        (self.len <= LARGEST_PAGE_BYTES).then(|| read(file, self.offset..self.offset + self.len))?
    }

    /// `used` is the part of the page that has anything.
    pub fn vouches_for(&self, used: &[u8]) -> bool {
        XxHash3_128::oneshot(used) == self.checksum
    }
}

pub fn read(file: &ProtectedFile, place: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (place.end - place.start) as usize];
    file.read(place.start, &mut bytes).ok().map(|()| bytes)
}

/// Each page that can be read, and where it begins.
pub fn pages(file: &ProtectedFile) -> impl Iterator<Item = (u64, Vec<u8>)> {
    let offsets = (0..file.len().unwrap_or(0)).step_by(PAGE_BYTES);
    offsets.filter_map(|offset| Some((offset, read(file, offset..offset + PAGE_BYTES as u64)?)))
}

/// A name and a root.
pub type Table<'a> = (&'a [u8], Pointer);

/// If this page is a list of tables: those that are not empty, and the page's used part.
pub fn tables_in(page: &[u8]) -> Option<(Vec<Table<'_>>, &[u8])> {
    let count = number(page, 2, 2).filter(|&count| page[0] == LEAF && count < 8)?;
    let ends = (0..2 * count).map(|at| number(page, 4 + 4 * at, 4));
    let bounds = [Some(4 + 8 * count)].into_iter().chain(ends).collect::<Option<Vec<_>>>()?;
    let part = |at: usize| page.get(bounds[at]..bounds[at + 1]);
    let table = |at| {
        let definition = part(count + at).filter(|definition| definition.get(9) != Some(&0))?;
        Some((part(at)?, Pointer::to_root(definition.get(10..)?)?))
    };
    Some(((0..count).filter_map(table).collect(), page.get(..bounds[2 * count])?))
}

/// The one number of a table that has nothing else, if its page is sound.
pub fn lone_number(file: &ProtectedFile, root: Pointer) -> Option<u64> {
    let page = root.read(file).filter(|page| root.vouches_for(&page[..12]))?;
    page[4..].first_chunk().copied().map(u64::from_le_bytes)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Belief {
    /// The tree is known to be the right one, so a page that fails its checksum may be only damaged.
    AnyPage,
    /// The tree may be an old one, some of whose pages have been used again.
    SoundPages,
}

pub struct Entry {
    pub key: Vec<u8>,
    /// Where in the file its value is.
    pub place: Range<u64>,
    /// Every page on the way to it has passed its checksum. Otherwise it may be damaged, or of another day.
    pub is_vouched_for: bool,
}

/// What a tree still has.
#[derive(Default)]
pub struct Entries {
    pub all: Vec<Entry>,
    pub damaged_pages: usize,
}

/// How a tree's leaves are laid out.
#[derive(Clone, Copy)]
pub struct Shape {
    pub key_bytes: usize,
    /// None if they differ.
    pub value_bytes: Option<usize>,
}

impl Entries {
    pub fn under(root: Option<Pointer>, shape: Shape, file: &ProtectedFile, belief: Belief) -> Entries {
        let (mut entries, mut seen) = (Entries::default(), FxHashSet::default());
        let mut left = Vec::from_iter(root.map(|root| (root, true)));
        while let Some((pointer, is_trusted)) = left.pop() {
            let page = seen.insert(pointer.offset).then(|| pointer.read(file)).flatten().unwrap_or_default();
            let count = number(&page, 2, 2).unwrap_or(0);
            let used = match page.first() {
                Some(&BRANCH) => Some(8 + 24 * (count + 1) + shape.key_bytes * count),
                Some(&LEAF) => shape.end_of(&page, count, count),
                _ => None,
            };
            let is_sound = used.and_then(|used| page.get(..used)).is_some_and(|used| pointer.vouches_for(used));
            let is_vouched_for = is_sound && is_trusted;
            entries.damaged_pages += usize::from(!is_sound);
            match page.first().filter(|_| is_sound || belief == Belief::AnyPage) {
                Some(&BRANCH) => {
                    left.extend((0..=count).filter_map(|at| Some((child(&page, count + 1, at)?, is_vouched_for))))
                }
                Some(&LEAF) => entries.all.extend((0..count).filter_map(|at| {
                    let (key, value) = shape.entry(&page, count, at).filter(|(_, value)| value.end <= page.len())?;
                    Some(Entry { key: key.to_vec(), place: within(pointer.offset, value), is_vouched_for })
                })),
                _ => {}
            }
        }
        entries
    }
}

/// A leaf has where each value ends, unless they are of one length, then the keys, and then the values.
impl Shape {
    /// Where the values would be, if a leaf of this shape began with the page at `offset`. Nothing says that one does.
    pub fn values_at(self, offset: u64, page: &[u8]) -> impl Iterator<Item = Range<u64>> {
        let count = number(page, 2, 2).filter(|_| page[0] == LEAF).unwrap_or(0);
        let values = (0..count).map_while(move |at| self.value(page, count, at));
        values.take_while(|value| value.end as u64 <= LARGEST_PAGE_BYTES).map(move |value| within(offset, value))
    }

    fn entry(self, leaf: &[u8], count: usize, at: usize) -> Option<(&[u8], Range<usize>)> {
        let key = leaf.get(self.first_key(count) + self.key_bytes * at..)?.get(..self.key_bytes)?;
        Some((key, self.value(leaf, count, at)?))
    }

    fn value(self, leaf: &[u8], count: usize, at: usize) -> Option<Range<usize>> {
        Some(self.end_of(leaf, count, at)?..self.end_of(leaf, count, at + 1)?).filter(|it| it.start <= it.end)
    }

    /// Where the first so many values end.
    fn end_of(self, leaf: &[u8], count: usize, values: usize) -> Option<usize> {
        match self.value_bytes {
            None if values > 0 => number(leaf, 4 * values, 4),
            bytes => Some(self.first_key(count) + self.key_bytes * count + bytes.unwrap_or(0) * values),
        }
    }

    fn first_key(self, count: usize) -> usize {
        if self.value_bytes.is_some() { 4 } else { 4 + 4 * count }
    }
}

fn within(page: u64, bytes: Range<usize>) -> Range<u64> {
    page + bytes.start as u64..page + bytes.end as u64
}

/// A branch has a checksum for each child, and then the place of each.
fn child(branch: &[u8], count: usize, at: usize) -> Option<Pointer> {
    Pointer::new(branch.get(8 + 16 * count + 8 * at..)?, branch.get(8 + 16 * at..)?)
}

fn number(bytes: &[u8], at: usize, len: usize) -> Option<usize> {
    Some(bytes.get(at..at + len)?.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte)))
}
