//! Catches a delta that was damaged, read against other versions, or played on the wrong document.

use super::script::{Action, Step};
use crate::Id;
use crate::fingerprint::Fingerprint;
use crate::outline::Outline;

#[derive(Default)]
pub struct Checksum(u64);

impl Checksum {
    /// Takes in the ids and keys that the bytes were read as.
    pub fn add_step(&mut self, step: &Step) {
        if let Action::Add(piece) = &step.action {
            self.add(piece.key, piece.span.start);
        }
        step.action.deletes().iter().for_each(|&delete| self.add(0, delete));
    }

    /// Takes in the bytes themselves, and the history, ids and text to which the receiver contributed.
    pub fn finish(mut self, history: Fingerprint, new: &Outline, body: &[u8]) -> u32 {
        let (mut end, mut position) = (None, 0u64);
        for piece in new.pieces.iter().filter(|piece| piece.is_live()) {
            if end.replace(piece.span.end()) != Some(piece.span.start) {
                self.add(position, piece.span.start);
            }
            position = position.wrapping_add(piece.span.len);
        }
        let mut hasher = crc32fast::Hasher::new();
        let parts = [body, new.text.as_bytes(), &self.0.to_le_bytes(), &history.0.to_le_bytes()];
        parts.into_iter().for_each(|bytes| hasher.update(bytes));
        hasher.finalize()
    }

    fn add(&mut self, number: u64, id: Id) {
        for word in [number, id.stream.0, id.counter] {
            self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        }
    }
}
