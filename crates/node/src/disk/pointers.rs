//! Keeps redb from following a damaged pointer to a page that is larger than the file.
//!
//! A pointer gives its page's size, up to 4 GiB, and redb fills that much memory before it asks for the bytes. So as a
//! page is read, each such pointer in it is made one that redb refuses. This is all that we know of redb's format.

use super::pages::{PAGE_BYTES, Page};

const LEAF: u8 = 1;
const BRANCH: u8 = 2;
const POINTER_BYTES: usize = 8;
/// A pointer's last byte has, in its top five bits, how often the size of a page is doubled.
const ORDER_SHIFT: u32 = 3;

/// `page` is what redb has read at this offset.
pub fn disarm(page: &mut [u8], offset: u64, header: &Page, file_len: u64) {
    let pointers = match page.first() {
        Some(&BRANCH) if offset > 0 => children(page),
        Some(&LEAF) if lists_of_tables(header).contains(&offset) => roots_of_tables(page),
        _ => Vec::new(),
    };
    for at in pointers {
        let last = page.get_mut(at + POINTER_BYTES - 1);
        if let Some(last) = last.filter(|last| (PAGE_BYTES as u64) << (**last >> ORDER_SHIFT) > file_len) {
            *last = u8::MAX;
        }
    }
}

/// A branch has its count of keys, then a checksum for each child, and then the pointers.
fn children(branch: &[u8]) -> Vec<usize> {
    let count = number(branch, 2, 2) + 1;
    (0..count).map(|child| 8 + 16 * count + POINTER_BYTES * child).collect()
}

/// A leaf has its count of entries, where each key ends, and where each value ends. The values follow the keys.
fn roots_of_tables(leaf: &[u8]) -> Vec<usize> {
    let count = number(leaf, 2, 2);
    (count..2 * count).map(|ends| number(leaf, 4 * ends, 4) + 10).collect()
}

/// Where the newest commit lists our tables, and redb's own. These pointers have a checksum.
fn lists_of_tables(header: &Page) -> [u64; 2] {
    let (commit, pages_per_region) = (64 + 128 * usize::from(header[9] & 1), number(header, 20, 4) as u64);
    [8, 40].map(|at| {
        let pointer = number(header, commit + at, POINTER_BYTES) as u64;
        let (order, region) = (pointer >> 59, pointer >> 20 & 0xf_ffff);
        (1 + region * pages_per_region + ((pointer & 0xf_ffff >> order) << order)).wrapping_mul(PAGE_BYTES as u64)
    })
}

fn number(bytes: &[u8], at: usize, len: usize) -> usize {
    let little_endian = bytes.get(at..at + len).unwrap_or_default();
    little_endian.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte))
}
