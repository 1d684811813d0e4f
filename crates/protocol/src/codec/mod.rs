//! How changes and versions become bytes, on disk and on links.
//!
//! No input panics a decoder, and none makes it allocate more than a fixed multiple of what it was given.

mod batch;
mod bits;
mod bytes;
mod coded;
mod journal;
mod ranges;
mod record;
mod version;

#[cfg(test)]
mod tests;

pub use batch::{ChangeDecoder, ChangeEncoder};
pub use journal::{JournalReader, JournalWriter};
pub use record::{Record, read_change, write_change};
pub use version::{VersionDecoder, VersionEncoder, decode_version, encode_version};

/// Bytes that no encoder of ours would have written. A decoder with context is of no further use after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

#[inline]
fn require(condition: bool) -> Result<(), Malformed> {
    if condition { Ok(()) } else { Err(Malformed) }
}
