//! A history file is a row of frames: four magic bytes, a checksum, a length, a document's key, and the contents.
//!
//! A reader that meets damage or a torn write looks for the next frame, so it loses only those that were hit.

use super::record::DocKey;
use crate::files::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

const MAGIC: [u8; 4] = *b"\xffDH1";
const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: u64 = 512;
const HEADER_BYTES: usize = 20;

/// Where a frame is.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub offset: u64,
    /// With its header.
    pub len: u32,
}

pub fn push(out: &mut Vec<u8>, key: DocKey, contents: &[u8]) {
    push_with(out, key, |out| out.extend_from_slice(contents));
}

/// `append` adds the contents.
pub fn push_with(out: &mut Vec<u8>, key: DocKey, append: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    for field in [&MAGIC[..], &[0; 8], &key.to_le_bytes()] {
        out.extend_from_slice(field);
    }
    append(out);
    let len = u32::try_from(out.len() - start - HEADER_BYTES).unwrap_or(u32::MAX);
    out[start + 8..start + 12].copy_from_slice(&len.to_le_bytes());
    let checksum = crc32fast::hash(&out[start + 8..]);
    out[start + 4..start + 8].copy_from_slice(&checksum.to_le_bytes());
}

/// The key and the contents of a whole frame, if it is sound.
pub fn parse(frame: &[u8]) -> Option<(DocKey, &[u8])> {
    let (header, contents) = frame.split_first_chunk::<HEADER_BYTES>()?;
    let is_sound = header[..4] == MAGIC && header[4..8] == crc32fast::hash(&frame[8..]).to_le_bytes();
    is_sound.then_some((u64::from_le_bytes(*header.last_chunk()?), contents))
}

/// The bytes of one frame, unchecked.
pub fn read(file: &dyn File, place: Place) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; place.len as usize];
    file.read(place.offset, &mut frame).map(|()| frame)
}

/// Where the next frame goes: at the end, or past it if the last page cannot be read.
pub fn end(file: &dyn File) -> io::Result<u64> {
    let len = file.bytes()?;
    let last_page = &mut [0; PAGE_BYTES][..(len % PAGE_BYTES as u64) as usize];
    Ok(file.read(len - last_page.len() as u64, last_page).map_or(len.next_multiple_of(PAGE_BYTES as u64), |()| len))
}

/// The length of the longest frame before any damage, without reading their contents.
pub fn longest(file: &dyn File) -> io::Result<u64> {
    let (len, mut header, mut offset, mut longest) = (file.bytes()?, [0; HEADER_BYTES], 0, 0);
    let mut reader = BufReader::with_capacity(64 << 10, Forgiving { file, at: 0, len });
    while reader.read_exact(&mut header).is_ok() && header[..4] == MAGIC && offset + whole_len(&header) <= len {
        (offset, longest) = (offset + whole_len(&header), longest.max(whole_len(&header)));
        reader.seek_relative((whole_len(&header) - HEADER_BYTES as u64) as i64)?;
    }
    Ok(longest)
}

fn whole_len(header: &[u8]) -> u64 {
    HEADER_BYTES as u64 + u64::from(u32::from_le_bytes([8, 9, 10, 11].map(|at| header[at])))
}

/// Visits the sound frames within the first `len` bytes.
pub fn scan(file: &dyn File, len: u64, mut visit: impl FnMut(DocKey, Place, &[u8])) -> io::Result<()> {
    let (mut reader, mut offset, mut frame) =
        (BufReader::with_capacity(64 << 10, Forgiving { file, at: 0, len }), 0, Vec::new());
    while offset + HEADER_BYTES as u64 <= len {
        frame.resize(HEADER_BYTES, 0);
        reader.read_exact(&mut frame)?;
        let whole = whole_len(&frame);
        if frame[..4] == MAGIC && offset + whole <= len {
            frame.reserve_exact(whole as usize - HEADER_BYTES);
            frame.resize(whole as usize, 0);
            reader.read_exact(&mut frame[HEADER_BYTES..])?;
            if let Some((key, contents)) = parse(&frame) {
                visit(key, Place { offset, len: whole as u32 }, contents);
                offset += whole;
                continue;
            }
        }
        reader.seek_relative(1 - frame.len() as i64)?;
        offset += 1;
    }
    Ok(())
}

/// Whether more of it is unsound than the ends of writes that crashes have torn.
pub fn is_damaged(file: &dyn File) -> io::Result<bool> {
    let (len, mut end, mut has_a_hole) = (file.bytes()?, 0, false);
    scan(file, len, |_, place, _| {
        has_a_hole |= place.offset != end && !is_torn(file, end, place.offset - end);
        end = place.offset + u64::from(place.len);
    })?;
    let mut next = [0; MAGIC.len()];
    Ok(has_a_hole || file.read(end, &mut next).is_ok() && next != MAGIC && (end == 0 || next != [0; MAGIC.len()]))
}

/// Whether these bytes are the start of a frame, behind which a later run has gone on. Not so a whole one with a spoilt length.
fn is_torn(file: &dyn File, offset: u64, len: u64) -> bool {
    let Some(mut piece) = u32::try_from(len).ok().and_then(|len| read(file, Place { offset, len }).ok()) else {
        return false;
    };
    // A file may have got its length and not its last sectors. A sector that is zeroed later seldom ends just where a frame does.
    let last_sector = ((offset + len - 1) % SECTOR_BYTES + 1).max(HEADER_BYTES as u64);
    if piece.iter().rev().take(last_sector as usize).all(|&byte| byte == 0) {
        return true;
    } else if piece.len() < HEADER_BYTES {
        return piece.iter().zip(MAGIC).all(|(&byte, due)| byte == due);
    }
    let is_short = piece[..4] == MAGIC && whole_len(&piece) > len;
    piece[8..12].copy_from_slice(&(len as u32 - HEADER_BYTES as u32).to_le_bytes());
    is_short && parse(&piece).is_none()
}

/// Gives zeros for each page that cannot be read, so that a bad sector is like any other damage.
struct Forgiving<'a> {
    file: &'a dyn File,
    at: u64,
    len: u64,
}

impl Read for Forgiving<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let mut len = (out.len() as u64).min(self.len.saturating_sub(self.at)) as usize;
        if self.file.read(self.at, &mut out[..len]).is_err() {
            len = len.min(PAGE_BYTES - self.at as usize % PAGE_BYTES);
            self.file.read(self.at, &mut out[..len]).unwrap_or_else(|_| out[..len].fill(0));
        }
        self.at += len as u64;
        Ok(len)
    }
}

impl Seek for Forgiving<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.at = match to {
            SeekFrom::Start(at) => at,
            SeekFrom::Current(by) => self.at.saturating_add_signed(by),
            SeekFrom::End(by) => self.len.saturating_add_signed(by),
        };
        Ok(self.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_damaged_after(spoil: impl FnOnce(&mut Vec<u8>)) -> bool {
        let (mut bytes, file) = (Vec::new(), tempfile::tempfile().unwrap());
        (0..2).for_each(|key| push(&mut bytes, key, &[7; 30]));
        spoil(&mut bytes);
        push(&mut bytes, 2, &[7; 300]);
        File::write(&file, 0, &bytes).unwrap();
        is_damaged(&file).unwrap()
    }

    #[test]
    fn a_torn_write_is_no_damage_once_more_has_been_written_but_any_flipped_bit_is() {
        assert!((50..=100).all(|len| !is_damaged_after(|bytes| bytes.truncate(len))));
        assert!(!is_damaged_after(|bytes| bytes[50..].fill(0)) && !is_damaged_after(|bytes| bytes.resize(3000, 0)));
        assert!(is_damaged_after(|bytes| bytes[40..90].fill(0)));
        assert!((0..800).all(|bit| is_damaged_after(|bytes| bytes[bit / 8] ^= 1 << (bit % 8))));
    }
}
