//! Reading and writing one range of a blob, with the proof that ties it to the blob's hash.
//!
//! A *slice* is Bao's encoding of one range: the pairs of hashes from the root of the BLAKE3 tree down to it, and then its
//! bytes. The pairs of a whole blob are kept in a file of their own, its *tree*, which has 0.4% of its size.

use super::Disk;
use crate::{Blob, RANGE_BYTES};
use bao_tree::io::outboard::PreOrderOutboard;
use bao_tree::io::sync::{self, ReadAt};
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};
use std::io::{self, Read};

const CHUNKS_IN_A_RANGE: u64 = RANGE_BYTES / 1024;

fn shape(size: u64) -> BaoTree {
    BaoTree::new(size, BlockSize::from_chunk_log(CHUNKS_IN_A_RANGE.ilog2() as u8))
}

fn chunks(range: u32) -> ChunkRanges {
    let first = u64::from(range) * CHUNKS_IN_A_RANGE;
    ChunkRanges::from(ChunkNum(first)..ChunkNum(first + CHUNKS_IN_A_RANGE))
}

/// How much of a range's slice is the blob's own bytes.
pub fn data_bytes(blob: Blob, range: u32) -> usize {
    blob.size().saturating_sub(u64::from(range) * RANGE_BYTES).min(RANGE_BYTES) as usize
}

pub(super) fn tree_name(data: impl std::fmt::Display) -> String {
    format!("{data}.tree")
}

/// A blob's two files, open.
pub struct Opened<D: Disk> {
    blob: Blob,
    data: D::File,
    tree: PreOrderOutboard<D::File>,
}

impl<D: Disk> Opened<D> {
    /// For reading a blob that is whole. It needs no [`Store`](super::Store), so any thread may do it.
    pub fn whole(disk: &D, blob: Blob) -> io::Result<Opened<D>> {
        Opened::at(disk, blob, &blob.to_string(), false)
    }

    pub(super) fn at(disk: &D, blob: Blob, data: &str, to_write: bool) -> io::Result<Opened<D>> {
        let tree = disk.open(&tree_name(blob), to_write)?;
        let tree = PreOrderOutboard { root: blob.hash(), tree: shape(blob.size()), data: tree };
        Ok(Opened { blob, data: disk.open(data, to_write)?, tree })
    }

    /// It fails unless the range is what the hash says.
    pub(crate) fn slice(&self, range: u32) -> io::Result<Vec<u8>> {
        let mut slice = Vec::with_capacity(RANGE_BYTES as usize + 2048);
        sync::encode_ranges_validated(&self.data, &self.tree, &chunks(range), &mut slice)?;
        Ok(slice)
    }

    /// The bytes of one range. It fails unless they are what the hash says.
    pub fn read(&self, range: u32) -> io::Result<Vec<u8>> {
        let mut slice = self.slice(range)?;
        slice.drain(..slice.len() - data_bytes(self.blob, range));
        Ok(slice)
    }

    /// Returns whether the slice is what the hash says. Nothing is written that is not.
    pub(super) fn write(&mut self, range: u32, slice: &[u8]) -> io::Result<bool> {
        match sync::decode_ranges(slice, &chunks(range), &mut self.data, &mut self.tree) {
            Err(bao_tree::io::DecodeError::Io(error)) => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
    }
}

struct FromTheStart<F>(F, u64);

impl<F: ReadAt> Read for FromTheStart<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(self.1, buffer).inspect(|&read| self.1 += read as u64)
    }
}

/// Hashes the first `size` bytes of the file called `data`, and writes their tree to `tree`. It syncs both.
pub(super) fn hash<D: Disk>(disk: &D, data: &str, tree: &str, size: u64) -> io::Result<Blob> {
    let outboard = PreOrderOutboard { root: [0; 32].into(), tree: shape(size), data: disk.open(tree, true)? };
    let hash = sync::outboard(FromTheStart(disk.open(data, false)?, 0), shape(size), outboard)?;
    disk.sync(tree).and_then(|()| disk.sync(data))?;
    Blob::new(hash, size).ok_or(io::ErrorKind::FileTooLarge.into())
}

/// Whether the file called `data` begins with the blob's bytes. It needs no tree, and writes nothing.
pub(super) fn is_intact(disk: &impl Disk, data: &str, blob: Blob) -> io::Result<bool> {
    let bytes = FromTheStart(disk.open(data, false)?, 0).take(blob.size());
    Ok(blake3::Hasher::new().update_reader(bytes)?.finalize() == blob.hash())
}
