//! The log's format. Each commit is one checksummed frame, so a crash leaves all of it or none.
//!
//! A frame also says how much of the log had been synced before it was written. That tells a torn tail, which never was
//! confirmed and may be dropped, from damage to data that was.

use super::DiskError;

const HEADER_BYTES: usize = 24;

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
        self.0.push(write as u8);
        self.0.extend_from_slice(&key.to_le_bytes()[..5]);
        self.0.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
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

/// Hands over the writes of every whole frame of this generation, and returns how many bytes those frames take.
pub fn replay(log: &[u8], generation: u32, mut apply: impl FnMut(Write, u64, &[u8])) -> Result<u64, DiskError> {
    let damaged = |at: usize| DiskError::Damaged(format!("the log, at byte {at},"));
    let mut at = 0;
    while let Some((_, mut body)) = frame(&log[at..], generation) {
        let len = HEADER_BYTES + body.len();
        while !body.is_empty() {
            let (write, key, bytes) = next_write(&mut body).ok_or_else(|| damaged(at))?;
            apply(write, key, bytes);
        }
        at += len;
    }
    let vouches = |later: usize| frame(&log[later..], generation).is_some_and(|(synced, _)| synced > at as u64);
    if (at..log.len()).any(vouches) { Err(damaged(at)) } else { Ok(at as u64) }
}

/// The frame that `bytes` start with: how much was synced before it, and its body.
fn frame(bytes: &[u8], generation: u32) -> Option<(u64, &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    let field = |at: usize| number(&header[at..at + 4]) as u32;
    if field(0) != generation || field(20) != crc32fast::hash(&header[..20]) {
        return None;
    }
    let body = rest.get(..field(4) as usize)?;
    (field(16) == crc32fast::hash(body)).then(|| (number(&header[8..16]), body))
}

fn next_write<'a>(body: &mut &'a [u8]) -> Option<(Write, u64, &'a [u8])> {
    let header = body.split_off(..10)?;
    let write = *[Write::Put, Write::Append, Write::Delete].get(usize::from(header[0]))?;
    Some((write, number(&header[1..6]), body.split_off(..number(&header[6..]) as usize)?))
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
