//! The added text, compressed against the text that both sides keep.

use super::coder::{Coder, NumberOdds, Reader, Writer};
use crate::Error;
use zstd::zstd_safe::{self, CCtx, DCtx};

const LEVEL: i32 = 7;
const MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const BAD_TEXT: Error = Error::Corrupt("the text cannot be unpacked");

/// Returns the bytes that must end the delta's body.
pub fn write(writer: &mut Writer, kept: &str, added: &str) -> Vec<u8> {
    let mut packed = Vec::with_capacity(zstd_safe::compress_bound(added.len()));
    CCtx::create().compress_using_dict(&mut packed, added.as_bytes(), kept.as_bytes(), LEVEL).expect("there is room");
    let packed = if packed.len() - MAGIC.len() < added.len() { &packed[MAGIC.len()..] } else { added.as_bytes() };
    writer.number(&mut NumberOdds::about(7), packed.len() as u64);
    packed.into()
}

pub fn read(reader: &mut Reader, kept: &str, len: usize, body: &[u8]) -> Result<String, Error> {
    let packed_len = reader.number(&mut NumberOdds::about(7), 0) as usize;
    let packed = &body[body.len().checked_sub(packed_len).ok_or(BAD_TEXT)?..];
    let mut added = Vec::with_capacity(len);
    if packed_len == len {
        added.extend(packed);
    } else {
        let frame = [&MAGIC, packed].concat();
        DCtx::create().decompress_using_dict(&mut added, &frame, kept.as_bytes()).map_err(|_| BAD_TEXT)?;
    }
    String::from_utf8(added).map_err(|_| BAD_TEXT)
}
