//! A history file is a row of frames: four magic bytes, a checksum, a length, a document's key, and the contents.
//!
//! A reader that meets damage or a torn write looks for the next frame, so it loses only those that were hit.

use super::record::DocKey;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

const MAGIC: [u8; 4] = *b"\xffDH1";
const PAGE_BYTES: usize = 4096;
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
pub fn read(mut file: &File, place: Place) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; place.len as usize];
    file.seek(SeekFrom::Start(place.offset))?;
    file.read_exact(&mut frame).map(|()| frame)
}

/// Visits the sound frames within the first `len` bytes.
pub fn scan(file: impl Read + Seek, len: u64, mut visit: impl FnMut(DocKey, Place, &[u8])) -> io::Result<()> {
    let (mut reader, mut offset, mut frame) = (BufReader::with_capacity(64 << 10, Forgiving(file)), 0, Vec::new());
    reader.rewind()?;
    while offset + HEADER_BYTES as u64 <= len {
        frame.resize(HEADER_BYTES, 0);
        reader.read_exact(&mut frame)?;
        let whole = HEADER_BYTES as u64 + u64::from(u32::from_le_bytes([8, 9, 10, 11].map(|at| frame[at])));
        if frame[..4] == MAGIC && offset + whole <= len {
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

/// Gives zeros for each page that cannot be read, so that a bad sector is like any other damage.
struct Forgiving<R>(R);

impl<R: Read + Seek> Read for Forgiving<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let start = self.0.stream_position()?;
        self.0.read(out).or_else(|_| {
            let len = out.len().min(PAGE_BYTES - start as usize % PAGE_BYTES);
            self.0.seek(SeekFrom::Start(start))?;
            self.0.read(&mut out[..len]).or_else(|_| {
                out[..len].fill(0);
                self.0.seek(SeekFrom::Start(start + len as u64)).map(|_| len)
            })
        })
    }
}

impl<R: Seek> Seek for Forgiving<R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}
