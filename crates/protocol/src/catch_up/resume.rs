//! Going on with a base or a large change from where its transfer was cut short, whatever did that.
//!
//! Once a transfer has lasted [a moment](crate::config::Thresholds::resumable_after), both ends put it on their disks. The
//! receiver keeps what has come (`parts`), and names that in each subscription by its length and its hash. A sender whose
//! bytes begin just so leaves that much out. So a stale or damaged part matches nothing, and only costs time.
//!
//! A change can be read from its journal again. But its document may have moved on, so the sender keeps the very base
//! that it was sending (`kept`).

use serde::{Deserialize, Serialize};

/// A hash of some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// It takes a pass through them.
    pub fn of(bytes: &[u8]) -> Fingerprint {
        blake3::hash(bytes).into()
    }
}

impl From<blake3::Hash> for Fingerprint {
    fn from(hash: blake3::Hash) -> Fingerprint {
        Fingerprint(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// Names the first bytes of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    /// How many they are.
    pub len: usize,
    pub(super) fingerprint: Fingerprint,
}

impl Prefix {
    /// Whether `bytes` begin with it, and go on.
    pub fn begins(&self, bytes: &[u8]) -> bool {
        self.len < bytes.len() && Fingerprint::of(&bytes[..self.len]) == self.fingerprint
    }
}
