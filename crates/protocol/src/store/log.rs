//! The log's format. Each commit is one checksummed frame, so a crash leaves all of it or none.
//!
//! A frame also says how much of the log had been synced before it was written. That tells a torn tail, which never was
//! confirmed and may be dropped, from damage to data that was. A commit that holds something irreplaceable is
//! followed by a **seal**: the same frame again, which both vouches for it and can stand in for it.

use super::DiskError;
use driftline_text::coding::{put_varint, take_varint};

const HEADER_BYTES: usize = 24;
/// A write begins with one byte: the slot's kind, above these bits.
const WRITE_BITS: u32 = 2;
/// The top bit of the synced length.
const SEAL: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Put,
    Append,
    Delete,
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

    pub fn finish(&mut self, generation: u32, synced: u64, is_seal: bool) -> &[u8] {
        let (header, body) = self.0.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&generation.to_le_bytes());
        header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[8..16].copy_from_slice(&(synced | if is_seal { SEAL } else { 0 }).to_le_bytes());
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

pub struct Replayed {
    /// Where the last sound frame before any torn tail ends.
    pub len: u64,
    /// Where a frame that had been confirmed was lost. Later frames were replayed all the same.
    pub damage: Option<DiskError>,
}

/// Hands over the writes of every whole frame, unless the log is older than this generation.
pub fn replay(log: &[u8], expected: u32, mut apply: impl FnMut(Write, u64, &[u8])) -> Replayed {
    // An old log is not searched for frames. It is full of text that users chose, and that could be made to look like one.
    let generation = header(log).map_or(expected, |header| field(header, 0));
    if generation < expected {
        return Replayed { len: 0, damage: None };
    }
    let found = |at: usize| frame(&log[at..], generation);
    let mut damage =
        (generation > expected).then(|| DiskError::Damaged("the table of blobs, which is behind the log,".into()));
    let (mut at, mut last_len) = (0, 0);
    while let Some((start, (synced, mut body))) = (at..log.len()).find_map(|start| Some((start, found(start)?))) {
        let (gap, len, is_seal) = (start - at, HEADER_BYTES + body.len(), synced & SEAL != 0);
        let vouches = |later: usize| found(later).is_some_and(|(synced, _)| synced & !SEAL > at as u64);
        if gap > 0 && !(start..log.len()).any(vouches) {
            break;
        }
        // A gap is harmless if it is the twin of the frame on either side of it.
        let twins = [(is_seal, len), (!is_seal && log[at..start].get(15).is_some_and(|top| *top >= 0x80), last_len)];
        if gap > 0 && !twins.contains(&(true, gap)) {
            damage.get_or_insert(DiskError::Damaged(format!("the log, at byte {at},")));
        }
        while let Some((write, key, bytes)) = next_write(&mut body).filter(|_| !is_seal || gap > 0) {
            apply(write, key, bytes);
        }
        (at, last_len) = (start + len, len);
    }
    Replayed { len: at as u64, damage }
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
    let write = *[Write::Put, Write::Append, Write::Delete].get(usize::from(head % (1 << WRITE_BITS)))?;
    let (key, len) = (u64::from(head >> WRITE_BITS) << u32::BITS | take_varint(body)?, take_varint(body)?);
    Some((write, key, body.split_off(..len as usize)?))
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
