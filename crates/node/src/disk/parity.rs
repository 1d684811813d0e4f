//! What it takes to notice and mend damage to a file: a checksum for each of its pages, a copy of the first, and the XOR
//! of each **stripe** of the others.
//!
//! Page `n` is in stripe `n % STRIPES`. However scattered the pages of a flush are, they change only so many pages here.
//! A page that is about to be written is **unsettled**: it is in no stripe, so whatever a crash leaves of it does no harm.

use super::pages::{PAGE_BYTES, Page, ZEROS};
use super::sectors::SECTOR_BYTES;
use std::collections::BTreeSet;
use std::sync::LazyLock;

/// So many damaged pages in a row can be mended. It is prime, because redb puts like things at powers of two.
pub const STRIPES: usize = 61;
/// The label and the copy of the first page come before the stripes.
const FIRST_STRIPE: usize = 2;
pub const PAGES_BEFORE_SUMS: usize = FIRST_STRIPE + STRIPES;
const SUMS_PER_PAGE: usize = PAGE_BYTES / size_of::<u32>();
const UNSETTLED: u32 = u32::MAX;
const SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;

/// It lies in one sector, after a checksum of itself and all the rest.
#[derive(Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Label {
    /// Rises whenever the file is about to be written.
    pub round: u64,
    /// The table has made at least so many. If it has fewer, it has gone back in time.
    pub commits: u64,
    /// Nothing was being written, so no crash can have torn anything.
    pub is_closed: bool,
    pages: usize,
    /// When the table was last written, in nanoseconds on the file system's clock. Zero unless it was closed, and is large.
    pub modified: u64,
}

pub struct Parity {
    pub label: Label,
    /// As in its file.
    parts: Vec<Page>,
    /// Which of those have changed since this was last asked.
    changed: BTreeSet<usize>,
}

impl Parity {
    /// Of a file of so many pages of zeros. With none, it knows nothing of any file.
    pub fn of_zeros(label: Label, pages: usize) -> Parity {
        Parity { label: Label { pages, ..label }, parts: vec![ZEROS; parts_for(pages)], changed: BTreeSet::new() }
    }

    /// None unless it is whole. `part` gives none past the end.
    pub fn read(mut part: impl FnMut(usize) -> Option<Page>) -> Option<Parity> {
        let label: Label = postcard::from_bytes(&part(0)?[size_of::<u32>()..]).ok()?;
        let parts = (0..parts_for(label.pages)).map(part).collect::<Option<Vec<_>>>()?;
        let (sum, rest) = parts.as_flattened().split_first_chunk()?;
        (u32::from_le_bytes(*sum) == crc32fast::hash(rest)).then_some(Parity { label, parts, changed: BTreeSet::new() })
    }

    /// What its file should have, and which of those parts have changed since the last call.
    pub fn seal(&mut self) -> (&[Page], BTreeSet<usize>) {
        let before = std::mem::replace(&mut self.parts[0], ZEROS);
        let (sum, rest) = self.parts.as_flattened_mut().split_at_mut(size_of::<u32>());
        postcard::to_slice(&self.label, rest).expect("a label fits in a sector");
        sum.copy_from_slice(&crc32fast::hash(rest).to_le_bytes());
        self.changed.extend((self.parts[0] != before).then_some(0));
        (&self.parts, std::mem::take(&mut self.changed))
    }

    pub fn pages(&self) -> usize {
        self.label.pages
    }

    /// The pages that come are zeros. Those that go must be zeros or unsettled.
    pub fn resize(&mut self, pages: usize) {
        (pages..self.pages()).for_each(|number| self.set_sum(number, 0));
        self.changed.extend(self.parts.len()..parts_for(pages));
        self.parts.resize(parts_for(pages), ZEROS);
        self.label.pages = pages;
    }

    /// Zero for a page of zeros. None if it is unsettled, as all are that lie past the end.
    pub fn sum(&self, number: usize) -> Option<u32> {
        let sums = self.parts[PAGES_BEFORE_SUMS..].as_flattened().as_chunks().0;
        (number < self.pages()).then(|| u32::from_le_bytes(sums[number])).filter(|&sum| sum != UNSETTLED)
    }

    pub fn allows(&self, number: usize, page: &Page) -> bool {
        self.sum(number).is_none_or(|sum| sum == checksum(page))
    }

    pub fn first_page(&self) -> &Page {
        &self.parts[1]
    }

    /// The XOR of all the settled pages in this one's stripe.
    pub fn stripe(&self, number: usize) -> Page {
        self.parts[FIRST_STRIPE + number % STRIPES]
    }

    /// Makes a page unsettled. The first never is: its copy stands in for it.
    pub fn take_out(&mut self, number: usize, old: &Page) {
        if number > 0 && self.sum(number).is_some() {
            self.add_to_stripe(number, old);
            self.set_sum(number, UNSETTLED);
        }
    }

    /// Settles a page that is unsettled or zeros, or replaces the first.
    pub fn put_in(&mut self, number: usize, new: &Page) {
        if number == 0 {
            self.parts[1] = *new;
            self.changed.insert(1);
        } else {
            self.add_to_stripe(number, new);
        }
        self.set_sum(number, checksum(new));
    }

    /// What a damaged page should be. `found` gives the XOR of its stripe's settled pages as they are.
    pub fn mend(&self, number: usize, damaged: &Page, found: impl FnOnce() -> Option<Page>) -> Option<Page> {
        if number == 0 {
            return Some(*self.first_page());
        }
        self.mend_one_bit(number, damaged).or_else(|| self.mend_from_stripe(number, damaged, &found()?))
    }

    fn mend_from_stripe(&self, number: usize, damaged: &Page, found: &Page) -> Option<Page> {
        let mut errors = self.stripe(number);
        xor(&mut errors, found);
        // Some of the errors may be another page's. So each choice of sectors is tried, with all of them first.
        let with = |sectors: u32| {
            let mut page = *damaged;
            let pairs = page.chunks_mut(SECTOR_BYTES).zip(errors.chunks(SECTOR_BYTES)).enumerate();
            pairs.filter(|(at, _)| sectors >> at & 1 == 1).for_each(|(_, (sector, errors))| xor(sector, errors));
            page
        };
        (1..1 << SECTORS).rev().map(with).find(|page| self.allows(number, page))
    }

    /// If just one bit is wrong, the checksum alone says which, whatever else is damaged.
    fn mend_one_bit(&self, number: usize, damaged: &Page) -> Option<Page> {
        const POLYNOMIAL: u32 = 0xedb8_8320;
        // A CRC is linear. The last bit changes it by the polynomial, and each earlier bit by one more step of the division.
        let mut changes = std::iter::successors(Some(POLYNOMIAL), |it| Some((it >> 1) ^ ((it & 1) * POLYNOMIAL)));
        let change = checksum(damaged) ^ self.sum(number)?;
        let bit = (0..PAGE_BYTES * 8).rev().find(|_| changes.next() == Some(change))?;
        let mut page = *damaged;
        page[bit / 8] ^= 1 << (bit % 8);
        Some(page)
    }

    fn add_to_stripe(&mut self, number: usize, page: &Page) {
        xor(&mut self.parts[FIRST_STRIPE + number % STRIPES], page);
        self.changed.insert(FIRST_STRIPE + number % STRIPES);
    }

    fn set_sum(&mut self, number: usize, sum: u32) {
        let part = PAGES_BEFORE_SUMS + number / SUMS_PER_PAGE;
        self.parts[part].as_chunks_mut().0[number % SUMS_PER_PAGE] = sum.to_le_bytes();
        self.changed.insert(part);
    }
}

fn parts_for(pages: usize) -> usize {
    PAGES_BEFORE_SUMS + pages.div_ceil(SUMS_PER_PAGE)
}

pub fn xor(into: &mut [u8], other: &[u8]) {
    into.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

fn checksum(page: &Page) -> u32 {
    static OF_ZEROS: LazyLock<u32> = LazyLock::new(|| crc32fast::hash(&ZEROS));
    (crc32fast::hash(page) ^ *OF_ZEROS).min(UNSETTLED - 1)
}
