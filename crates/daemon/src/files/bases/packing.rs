//! The compression of bases. Each thread keeps its contexts, since to make one costs more than to use it on a small base.

use std::cell::RefCell;
use std::io;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

thread_local! {
    static CONTEXTS: RefCell<(Compressor<'static>, Decompressor<'static>)> = RefCell::default();
}

/// One frame, with a checksum.
pub fn pack(bytes: &[u8]) -> io::Result<Vec<u8>> {
    CONTEXTS.with_borrow_mut(|(compressor, _)| {
        compressor.set_parameter(CParameter::ChecksumFlag(true))?;
        compressor.compress(bytes)
    })
}

/// None if it is damaged.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    // The earliest bases do not say their size, and a damaged one may say any.
    let mut bytes = Vec::new();
    let size = get_frame_content_size(packed).ok()?.and_then(|size| size.try_into().ok());
    if size.is_none_or(|size| bytes.try_reserve_exact(size).is_err()) {
        return zstd::decode_all(packed).ok();
    }
    CONTEXTS.with_borrow_mut(|(_, it)| it.decompress_to_buffer(packed, &mut bytes)).ok().map(|_| bytes)
}
