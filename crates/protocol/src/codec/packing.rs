//! Compression of what a cleanup writes for every document that was edited: its base, and its text in the history.
//!
//! Only usual sizes are packed. Little would be gained on a small one, and a large one would be in memory twice.

use super::Malformed;
use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::RangeInclusive;
use zstd::bulk::{Compressor, Decompressor};

/// The first of the packed bytes. What is given to [`pack`] must never begin with it.
const PACKED: u8 = 0x7f;
const SIZES: RangeInclusive<usize> = 2 << 10..=512 << 10;
/// Lower levels leave out the entropy coding, which is half the gain on a short text.
const LEVEL: i32 = 1;

// A new context asks the processor for its features. In a virtual machine that takes as long as unpacking a document.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(LEVEL).expect("zstd has this level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// None if `plain` is better stored as it is.
pub fn pack(plain: &[u8]) -> Option<Vec<u8>> {
    if !SIZES.contains(&plain.len()) {
        return None;
    }
    let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).ok()?;
    (packed.len() < plain.len()).then(|| [&[PACKED], &packed[..]].concat())
}

/// The plain bytes, whether or not they were packed.
pub fn unpack(stored: Cow<[u8]>) -> Result<Cow<[u8]>, Malformed> {
    let Some((&PACKED, packed)) = stored.split_first() else { return Ok(stored) };
    let len = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let len = len.and_then(|len| usize::try_from(len).ok()).filter(|len| SIZES.contains(len)).ok_or(Malformed)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, len)).map(Cow::Owned).map_err(|_| Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(lines: usize) -> Vec<u8> {
        String::from_iter((0..lines).map(|it| format!("wind {it} kn\n"))).into_bytes()
    }

    #[test]
    fn a_usual_size_is_stored_in_half_its_bytes_and_any_comes_back_whole() {
        for (lines, is_packed) in [(10, false), (2_000, true), (100_000, false)] {
            let plain = log(lines);
            let stored = pack(&plain).unwrap_or(plain.clone());
            assert_eq!(stored.len() < plain.len() / 2, is_packed, "{lines} lines");
            assert_eq!(unpack(stored.into()), Ok(plain.into()));
        }
    }

    #[test]
    fn packed_bytes_that_are_cut_short_or_too_many_are_malformed() {
        let stored = pack(&log(2_000)).unwrap();
        assert_eq!(unpack(stored[..stored.len() - 1].into()), Err(Malformed));
        let bomb = zstd::bulk::compress(&vec![0; 1 << 20], LEVEL).unwrap();
        assert_eq!(unpack([&[PACKED], &bomb[..]].concat().into()), Err(Malformed));
    }
}
