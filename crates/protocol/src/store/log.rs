//! The write-ahead log. Each commit is one checksummed frame, so damage costs only the commits that it hits.
//!
//! The disk drops a torn commit by itself. A log's first frame says how long the log before it was, so the end of that one
//! cannot go missing unseen.

use super::disk::{Disk, DiskError, LogContents};
use driftline_text::coding::{put_varint, take_varint};

const HEADER_BYTES: usize = 24;
/// A write begins with one byte: the slot's kind, above these bits.
const WRITE_BITS: u32 = 2;

/// What one write in the log does to its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// Replaces it.
    Put,
    /// Adds an entry with a checksum of its own.
    Append,
    /// Removes it.
    Delete,
    /// Adds an entry that shares a checksum with its neighbours.
    AppendPacked,
}

/// The writing end of the two logs.
pub struct Wal {
    /// Rises with each flush, and marks every frame.
    pub generation: u32,
    /// Which of the two is in use.
    pub log: usize,
    /// The writes since the last commit.
    pub frame: Frame,
    pub bytes: u64,
    /// How long the other log was when this one took over.
    bytes_before: u64,
}

impl Wal {
    pub fn new() -> Wal {
        Wal { generation: 1, log: 0, frame: Frame::new(), bytes: 0, bytes_before: 0 }
    }

    /// Appends the frame, and begins the next. The caller sees to the sync.
    pub fn append_frame(&mut self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        let before = if self.bytes == 0 { self.bytes_before } else { self.bytes };
        let frame = self.frame.finish(self.generation, before);
        disk.append_log(frame)?;
        self.bytes += frame.len() as u64;
        self.frame.clear();
        Ok(())
    }

    /// Empties a log for frames of this generation, and makes it the one in use.
    pub fn empty_log(&mut self, disk: &mut dyn Disk, log: usize, generation: u32) -> Result<(), DiskError> {
        (self.log, self.bytes_before) = (log, std::mem::take(&mut self.bytes));
        disk.choose_log(log);
        disk.empty_log(generation)
    }

    /// The same with the other log and the next generation, in the disk's own time.
    pub fn change_log(&mut self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        (self.log, self.bytes_before) = (1 - self.log, std::mem::take(&mut self.bytes));
        disk.change_log(self.log, self.generation.wrapping_add(1))
    }
}

/// The frame being filled.
pub struct Frame(Vec<u8>);

impl Frame {
    pub fn new() -> Frame {
        Frame(vec![0; HEADER_BYTES])
    }

    pub fn push(&mut self, write: Write, key: u64, bytes: &[u8]) {
        self.0.push(((key >> u32::BITS) as u8) << WRITE_BITS | write as u8);
        put_varint(&mut self.0, u64::from(key as u32));
        put_varint(&mut self.0, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub fn finish(&mut self, generation: u32, bytes_before: u64) -> &[u8] {
        let (header, body) = self.0.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&generation.to_le_bytes());
        header[4..8].copy_from_slice(&u32::try_from(body.len()).expect("no commit has 4 GiB").to_le_bytes());
        header[8..16].copy_from_slice(&bytes_before.to_le_bytes());
        header[16..20].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        let checksum = crc32fast::hash(&header[..20]);
        header[20..].copy_from_slice(&checksum.to_le_bytes());
        &self.0
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn clear(&mut self) {
        self.0.truncate(HEADER_BYTES);
        self.0.shrink_to(16 << 10);
    }
}

pub enum Replayed<'a> {
    Write(Write, u64, &'a [u8]),
    /// At least one confirmed commit cannot be read.
    Lost,
}

impl LogContents {
    /// How long the log before it was, at least.
    pub(super) fn bytes_before(&self) -> u64 {
        header(&self.frames).map_or(0, |header| number(&header[8..16]))
    }

    /// Hands over the writes of every sound frame.
    pub(super) fn replay(&self, generation: u32, mut apply: impl FnMut(Replayed)) {
        let mut rest = &self.frames[..];
        while let Some((start, mut body)) = (0..rest.len()).find_map(|at| Some((at, frame(&rest[at..], generation)?))) {
            if start > 0 {
                apply(Replayed::Lost);
            }
            rest = &rest[start + HEADER_BYTES + body.len()..];
            while let Some((write, key, bytes)) = next_write(&mut body) {
                apply(Replayed::Write(write, key, bytes));
            }
        }
        if !rest.is_empty() {
            apply(Replayed::Lost);
        }
    }
}

/// Makes the checksums of a log's frames fit their bytes, for a fuzzer.
pub fn reseal(mut log: &mut [u8]) {
    while log.len() >= HEADER_BYTES {
        let (frame, rest) = log.split_at_mut(log.len().min(HEADER_BYTES + field(log, 4) as usize));
        frame.copy_from_slice(Frame(frame.to_vec()).finish(field(frame, 0), number(&frame[8..16])));
        log = rest;
    }
}

/// The body of the frame that `bytes` start with.
fn frame(bytes: &[u8], generation: u32) -> Option<&[u8]> {
    let header = bytes.starts_with(&generation.to_le_bytes()).then(|| header(bytes))??;
    let body = bytes[HEADER_BYTES..].get(..field(header, 4) as usize)?;
    (field(header, 16) == crc32fast::hash(body)).then_some(body)
}

fn header(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..HEADER_BYTES).filter(|header| field(header, 20) == crc32fast::hash(&header[..20]))
}

fn field(header: &[u8], at: usize) -> u32 {
    number(&header[at..at + 4]) as u32
}

fn next_write<'a>(body: &mut &'a [u8]) -> Option<(Write, u64, &'a [u8])> {
    let head = *body.split_off_first()?;
    let write = [Write::Put, Write::Append, Write::Delete, Write::AppendPacked][usize::from(head % (1 << WRITE_BITS))];
    let (key, len) = (u64::from(head >> WRITE_BITS) << u32::BITS | take_varint(body)?, take_varint(body)?);
    Some((write, key, body.split_off(..len as usize)?))
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
