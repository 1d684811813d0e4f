//! BLAKE3 of many short pieces, at the speed of one long one.
//!
//! It hashes 16 chunks side by side only if it is handed them at once, on a boundary of their size. Piece by piece it is several times slower.

use serde::Serialize;

const BLOCK_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct BlockHasher {
    hasher: blake3::Hasher,
    /// Less than a block.
    rest: Vec<u8>,
}

impl BlockHasher {
    /// As [`crate::store::encode`] gives it.
    pub fn add(&mut self, value: &impl Serialize) {
        self.rest = postcard::to_extend(value, std::mem::take(&mut self.rest)).expect("our own types always encode");
        self.hash_whole_blocks();
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(BLOCK_BYTES) {
            self.rest.extend_from_slice(piece);
            self.hash_whole_blocks();
        }
    }

    fn hash_whole_blocks(&mut self) {
        let whole = self.rest.len() - self.rest.len() % BLOCK_BYTES;
        if whole > 0 {
            self.hasher.update(&self.rest[..whole]);
            self.rest.drain(..whole);
        }
    }

    pub fn finish(mut self) -> [u8; 32] {
        self.hasher.update(&self.rest).finalize().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_hash_of_the_pieces_end_to_end() {
        let (mut hasher, mut whole) = (BlockHasher::default(), Vec::new());
        for len in [0, 7, BLOCK_BYTES - 10, 3 * BLOCK_BYTES + 1, 100] {
            let piece = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
            hasher.add(&piece);
            hasher.add_bytes(&piece);
            whole.extend([crate::store::encode(&piece), piece].concat());
        }
        assert_eq!(hasher.finish(), *blake3::hash(&whole).as_bytes());
    }
}
