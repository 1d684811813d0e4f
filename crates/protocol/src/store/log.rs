//! The write-ahead log. Each commit is one checksummed frame, so a crash leaves all of it or none.
//!
//! Once a frame is synced it is added to the log's **copy**, at the same offset, where it stands in for the original if
//! that is damaged. A commit waits for both. They are written in turn, because a power cut may spoil the whole sector that
//! is being written, and with it earlier frames.
//!
//! A torn tail never was confirmed, and may be dropped. Two things tell it from damage to frames that were: the length of
//! the copy, and that each frame says how much of the log had been synced before it was written. Why the two must not be confused
//! is shown by Alagappan and others, "Protocol-Aware Recovered for Consensus-Based Storage" (FAST 2018).
//!
//! A log's first frame says that of the log before it, so the end of that one cannot go missing unseen.

use super::disk::{Disk, DiskError, LogHealth};
use driftline_rules::Rule;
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
    pub synced_bytes: u64,
    /// How much of the other log was synced when this one took over.
    bytes_before: u64,
}

impl Wal {
    pub fn new() -> Wal {
        Wal { generation: 1, log: 0, frame: Frame::new(), bytes: 0, synced_bytes: 0, bytes_before: 0 }
    }

    /// Appends the frame, and returns once it is durable.
    pub fn sync_frame(&mut self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        let synced = if self.bytes == 0 { self.bytes_before } else { self.synced_bytes };
        let (start, frame) = (self.bytes, self.frame.finish(self.generation, synced));
        disk.append_log(frame)?;
        self.bytes += frame.len() as u64;
        if Rule::SyncFirst.holds() {
            disk.sync_log()?;
            self.synced_bytes = self.bytes;
            let copied = disk.append_log_copy(frame).and_then(|()| disk.sync_log_copy());
            // If the copy fails, the caller is told that the commit failed, so it must not turn up after a restart.
            copied.inspect_err(|_| drop(disk.truncate_log(start)))?;
        }
        self.frame.clear();
        Ok(())
    }

    /// Empties a log, and makes it the one in use.
    pub fn empty_log(&mut self, disk: &mut dyn Disk, log: usize) -> Result<(), DiskError> {
        (self.log, self.bytes, self.bytes_before) = (log, 0, std::mem::take(&mut self.synced_bytes));
        disk.choose_log(log);
        disk.truncate_log(0)
    }
}

/// The frame being filled.
pub struct Frame(Vec<u8>);

impl Frame {
    pub fn new() -> Frame {
        Frame(vec![0; HEADER_BYTES])
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == HEADER_BYTES
    }

    pub fn push(&mut self, write: Write, key: u64, bytes: &[u8]) {
        self.0.push(((key >> u32::BITS) as u8) << WRITE_BITS | write as u8);
        put_varint(&mut self.0, u64::from(key as u32));
        put_varint(&mut self.0, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub fn finish(&mut self, generation: u32, synced: u64) -> &[u8] {
        let (header, body) = self.0.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&generation.to_le_bytes());
        header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[8..16].copy_from_slice(&synced.to_le_bytes());
        header[16..20].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        let checksum = crc32fast::hash(&header[..20]);
        header[20..].copy_from_slice(&checksum.to_le_bytes());
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.truncate(HEADER_BYTES);
        self.0.shrink_to(16 << 10);
    }
}

/// A log and its copy, as a start finds them.
pub struct LogFiles {
    pub log: Vec<u8>,
    pub copy: Vec<u8>,
}

pub enum Replayed<'a> {
    Write(Write, u64, &'a [u8]),
    /// At least one confirmed commit is sound in neither file.
    Lost,
}

impl LogFiles {
    /// If the two begin with frames of different generations, the disk has lost a write, or one file has been put back
    /// from a backup. The older then counts for nothing.
    pub fn new(mut log: Vec<u8>, mut copy: Vec<u8>) -> LogFiles {
        match [&log, &copy].map(|file| header(file).map(|header| field(header, 0))) {
            [Some(of_log), Some(of_copy)] if of_log < of_copy => log.clear(),
            [Some(of_log), Some(of_copy)] if of_log > of_copy => copy.clear(),
            _ => {}
        }
        LogFiles { log, copy }
    }

    /// Of its frames, if it has any.
    pub fn generation(&self) -> Option<u32> {
        // Only the copy is searched. The log may end in a torn frame, whose text could be made to look like a header.
        let in_copy = || (0..self.copy.len()).find_map(|at| header(&self.copy[at..]));
        header(&self.log).or_else(in_copy).map(|header| field(header, 0))
    }

    /// How long the log before it was, at least.
    pub fn bytes_before(&self) -> u64 {
        header(&self.log).or_else(|| header(&self.copy)).map_or(0, |header| number(&header[8..16]))
    }

    /// Hands over the writes of every whole frame. Returns where the last one before any torn tail ends.
    pub fn replay(&self, generation: u32, mut apply: impl FnMut(Replayed)) -> usize {
        let found = |at: usize| [&self.log, &self.copy].into_iter().find_map(|file| frame(file.get(at..)?, generation));
        let (mut at, end) = (0, self.log.len().max(self.copy.len()));
        while let Some((start, (_, mut body))) = (at..end).find_map(|start| Some((start, found(start)?))) {
            if start > at {
                let vouches = |later: usize| found(later).is_some_and(|(synced, _)| synced > at as u64);
                if at >= self.copy.len() && !(start..end).any(vouches) {
                    break;
                }
                apply(Replayed::Lost);
            }
            at = start + HEADER_BYTES + body.len();
            while let Some((write, key, bytes)) = next_write(&mut body) {
                apply(Replayed::Write(write, key, bytes));
            }
        }
        if at < self.copy.len() {
            apply(Replayed::Lost);
        }
        at
    }

    /// Whether both files have all of the first `len` bytes, and the copy has no more.
    pub fn agree(&self, len: usize) -> bool {
        self.log.get(..len) == Some(&self.copy)
    }
}

impl LogHealth {
    /// Of a log and its copy at rest. A crash may leave the log a torn tail, and the copy without parts of its last frame.
    pub fn of(log: &[u8], copy: &[u8]) -> LogHealth {
        let next = |&at: &usize| Some(at + HEADER_BYTES + field(header(log.get(at..)?)?, 4) as usize);
        let starts = std::iter::successors(Some(0), next).take_while(|&at| at < copy.len());
        let last = starts.last().filter(|at| next(at).is_some_and(|end| log.get(end..).and_then(header).is_none()));
        let is_as_it_may_be = |(at, &byte): (usize, &u8)| {
            log.get(at).is_some_and(|&original| original == byte || byte == 0 && last.is_some_and(|last| at >= last))
        };
        if copy.iter().enumerate().all(is_as_it_may_be) { LogHealth::Sound } else { LogHealth::Damaged }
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

/// The frame that `bytes` start with: how much was synced before it, and its body.
fn frame(bytes: &[u8], generation: u32) -> Option<(u64, &[u8])> {
    let header = bytes.starts_with(&generation.to_le_bytes()).then(|| header(bytes))??;
    let body = bytes[HEADER_BYTES..].get(..field(header, 4) as usize)?;
    (field(header, 16) == crc32fast::hash(body)).then(|| (number(&header[8..16]), body))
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
