//! How changes and versions become bytes, on disk and on links.
//!
//! No input panics a decoder, and none makes it allocate more than a fixed multiple of what it was given. Batches
//! come from others, and have a limit besides. Records have none, so whatever is journalled can be read back.

mod batch;
mod bits;
mod bytes;
mod coded;
mod gathered;
mod journal;
mod packing;
mod predictor;
mod ranges;
mod record;
mod version;

#[cfg(test)]
mod tests;

pub use batch::{ChangeDecoder, ChangeEncoder, Coding};
pub use coded::LONG_TEXT_BYTES;
pub use gathered::Uncoded;
pub use journal::{JournalReader, JournalWriter};
pub use packing::{pack, unpack};
pub use predictor::{Prediction, Predictions};
pub use record::{EncodedChange, read_change, write_change};
pub use version::{VersionDecoder, VersionEncoder, decode_version, encode_version};

/// Bytes that no encoder of ours would have written. A decoder with context is of no further use after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// The memory that a decoder may still fill.
#[derive(Clone, Copy, Default)]
struct Allowance(u64);

impl Allowance {
    const UNLIMITED: Allowance = Allowance(u64::MAX);

    #[inline(always)]
    fn spend(&mut self, count: u64, bytes_each: u64) -> Result<(), Malformed> {
        self.0 = self.0.checked_sub(count.saturating_mul(bytes_each)).ok_or(Malformed)?;
        Ok(())
    }
}

#[inline]
fn require(condition: bool) -> Result<(), Malformed> {
    if condition { Ok(()) } else { Err(Malformed) }
}
