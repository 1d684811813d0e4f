//! A slot's bytes on disk: checksummed **blocks**, each of one entry or a few.
//!
//! ```text
//! block = length checksum check entry+       a varint, four bytes and two
//! ```
//!
//! Everything below this moves blocks about unread, so damage stays where it is and fails no flush. A reader that meets
//! some calls it a **hole**, and looks for the next block byte by byte. The check on the header makes that quick.

use driftline_text::coding::{put_varint, take_varint};
use std::ops::Range;

/// Stands in for bytes that cannot be read. It is no block, so a reader finds a hole there.
pub const HOLE: &[u8] = &[0];
const LONGEST_HEADER_BYTES: usize = 16;

/// What some bytes begin with.
pub enum Parsed {
    /// A sound block, with its entries in this range.
    Block(Range<usize>),
    /// Perhaps a block, if more bytes follow.
    Short,
    Damage,
}

/// The checksum covers the slot's key too, so that a blob under the wrong name is caught.
pub fn header(key: u64, entries: &[u8]) -> Vec<u8> {
    let (len, sum, mut header) = (entries.len() as u64, checksum(key, entries), Vec::new());
    put_varint(&mut header, len);
    header.extend(sum.to_le_bytes());
    header.extend(check(len, sum).to_le_bytes());
    header
}

pub fn start_of(key: u64, bytes: &[u8]) -> Parsed {
    let mut rest = bytes;
    let Some((len, sum, found)) = take_header(&mut rest) else {
        return if bytes.len() < LONGEST_HEADER_BYTES { Parsed::Short } else { Parsed::Damage };
    };
    let start = bytes.len() - rest.len();
    match rest.get(..len as usize) {
        _ if found != check(len, sum) => Parsed::Damage,
        None => Parsed::Short,
        Some(entries) if checksum(key, entries) == sum => Parsed::Block(start..start + entries.len()),
        Some(_) => Parsed::Damage,
    }
}

/// The length of the block that `bytes` begin with, if its header is sound and it fits. That needs no key.
pub fn claimed_len(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    let (len, sum, found) = take_header(&mut rest)?;
    (found == check(len, sum) && len <= rest.len() as u64).then(|| bytes.len() - rest.len() + len as usize)
}

/// Takes the headers out, in place, since a slot can be many megabytes. None if there is a hole.
pub fn entries_of(key: u64, mut blocks: Vec<u8>) -> Option<Vec<u8>> {
    let (mut read, mut kept) = (0, 0);
    while read < blocks.len() {
        let Parsed::Block(entries) = start_of(key, &blocks[read..]) else { return None };
        blocks.copy_within(read + entries.start..read + entries.end, kept);
        (read, kept) = (read + entries.end, kept + entries.len());
    }
    blocks.truncate(kept);
    Some(blocks)
}

/// Makes the checksums of a blob's blocks fit their bytes, for a fuzzer.
pub fn reseal(key: u64, mut blocks: &mut [u8]) {
    loop {
        let mut rest = &*blocks;
        let Some(entries) = take_header(&mut rest).and_then(|(len, ..)| rest.get(..len as usize)) else { return };
        let (header, end) = (header(key, entries), blocks.len() - rest.len() + entries.len());
        blocks[..header.len()].copy_from_slice(&header);
        blocks = &mut blocks[end..];
    }
}

fn take_header(bytes: &mut &[u8]) -> Option<(u64, u32, u16)> {
    let len = take_varint(bytes)?;
    let (sum, check) = bytes.split_off(..6)?.split_first_chunk()?;
    Some((len, u32::from_le_bytes(*sum), u16::from_le_bytes(*check.first_chunk()?)))
}

fn checksum(key: u64, entries: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&key.to_le_bytes());
    hasher.update(entries);
    hasher.finalize()
}

/// Zeros fail it.
fn check(len: u64, sum: u32) -> u16 {
    (!(len.rotate_left(32) ^ u64::from(sum)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
}
