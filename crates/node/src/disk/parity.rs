//! What it takes to notice and mend damage to a file: a checksum for each of its pages, and the XOR of each **stripe**.
//!
//! Page `n` is in stripe `n % STRIPES`. However scattered the pages of a flush are, they change only so many pages here.

use super::pages::{PAGE_BYTES, Page, Pages, ZEROS};
use super::sectors::SECTOR_BYTES;
use std::collections::BTreeSet;
use std::io;
use std::sync::LazyLock;

/// So many damaged pages in a row can be mended. It is prime, because redb puts like things at powers of two.
pub const STRIPES: usize = 61;
const SUMS_START: usize = STRIPES * PAGE_BYTES;
const SUM_BYTES: usize = 4;
const SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;

pub struct Parity {
    /// As in its file: the stripes, and then the checksums.
    bytes: Vec<u8>,
    /// The pages of that file that are out of date.
    unwritten: BTreeSet<usize>,
}

impl Parity {
    /// Any bytes will do. A damaged checksum looks like a page that cannot be mended.
    pub fn from_bytes(mut bytes: Vec<u8>) -> Parity {
        bytes.resize(SUMS_START + bytes.len().saturating_sub(SUMS_START) / SUM_BYTES * SUM_BYTES, 0);
        Parity { bytes, unwritten: BTreeSet::new() }
    }

    pub fn of_zeros(pages: usize) -> Parity {
        Parity::from_bytes(vec![0; SUMS_START + pages * SUM_BYTES])
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn pages(&self) -> usize {
        (self.bytes.len() - SUMS_START) / SUM_BYTES
    }

    /// The pages that come or go must be zeros.
    pub fn resize(&mut self, pages: usize) {
        self.bytes.resize(SUMS_START + pages * SUM_BYTES, 0);
    }

    /// Zero for a page of zeros, and past the end.
    pub fn sum(&self, number: usize) -> u32 {
        let sum = self.bytes.get(SUMS_START + number * SUM_BYTES..).and_then(<[u8]>::first_chunk);
        sum.map_or(0, |sum| u32::from_le_bytes(*sum))
    }

    pub fn matches(&self, number: usize, page: &[u8]) -> bool {
        checksum(page) == self.sum(number)
    }

    /// The XOR of all the pages in this one's stripe.
    pub fn stripe(&self, number: usize) -> Page {
        self.bytes.as_chunks().0[number % STRIPES]
    }

    pub fn replace(&mut self, number: usize, old: &[u8], new: &[u8]) {
        let stripe = &mut self.bytes.as_chunks_mut::<PAGE_BYTES>().0[number % STRIPES];
        xor(stripe, old);
        xor(stripe, new);
        let at = SUMS_START + number * SUM_BYTES;
        self.bytes[at..at + SUM_BYTES].copy_from_slice(&checksum(new).to_le_bytes());
        self.unwritten.extend([number % STRIPES, at / PAGE_BYTES]);
    }

    /// What a damaged page should be. `found` is the XOR of its stripe's pages as they are.
    pub fn mend(&self, number: usize, damaged: &Page, found: &Page) -> Option<Page> {
        let mut errors = self.stripe(number);
        xor(&mut errors, found);
        // Some of the errors may be another page's. So each choice of sectors is tried, with all of them first.
        let with = |sectors: u32| {
            let mut page = *damaged;
            let pairs = page.chunks_mut(SECTOR_BYTES).zip(errors.chunks(SECTOR_BYTES)).enumerate();
            pairs.filter(|(at, _)| sectors >> at & 1 == 1).for_each(|(_, (sector, errors))| xor(sector, errors));
            page
        };
        (1..1 << SECTORS).rev().map(with).find(|page| self.matches(number, page))
    }

    /// The same, if just one bit is wrong. The checksum alone says which, whatever else is damaged.
    pub fn mend_one_bit(&self, number: usize, damaged: &Page) -> Option<Page> {
        const POLYNOMIAL: u32 = 0xedb8_8320;
        // A CRC is linear. The last bit changes it by the polynomial, and each earlier bit by one more step of the division.
        let mut changes = std::iter::successors(Some(POLYNOMIAL), |it| Some((it >> 1) ^ ((it & 1) * POLYNOMIAL)));
        let change = checksum(damaged) ^ self.sum(number);
        let bit = (0..PAGE_BYTES * 8).rev().find(|_| changes.next() == Some(change))?;
        let mut page = *damaged;
        page[bit / 8] ^= 1 << (bit % 8);
        Some(page)
    }

    /// Has the next `write_to` put right whatever differs in a file that holds `found`.
    pub fn compare_with(&mut self, found: &[u8]) {
        let mut found = found.chunks(PAGE_BYTES);
        let pages = self.bytes.chunks(PAGE_BYTES).enumerate();
        self.unwritten = pages.filter(|(_, page)| found.next() != Some(page)).map(|(number, _)| number).collect();
    }

    /// Says whether there was anything to write.
    pub fn write_to(&mut self, file: &mut Pages) -> io::Result<bool> {
        let is_resized = file.len() != self.bytes.len() as u64;
        if is_resized {
            file.set_len(self.bytes.len() as u64)?;
        }
        for &number in &self.unwritten {
            self.bytes.chunks(PAGE_BYTES).nth(number).map_or(Ok(()), |page| file.write(number, page))?;
        }
        Ok(!std::mem::take(&mut self.unwritten).is_empty() || is_resized)
    }
}

pub fn xor(into: &mut [u8], other: &[u8]) {
    into.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

fn checksum(page: &[u8]) -> u32 {
    static OF_ZEROS: LazyLock<u32> = LazyLock::new(|| crc32fast::hash(&ZEROS));
    crc32fast::hash(page) ^ *OF_ZEROS
}
