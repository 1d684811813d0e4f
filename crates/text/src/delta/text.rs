//! The added text, compressed against the text that both sides keep.
//!
//! Predicting each byte beats zstd most on short texts, where its tables cost more than they save. Long ones go to
//! zstd, which is many times faster.

use super::odds::NumberOdds;
use super::predictor::Predictor;
use crate::Error;
use crate::coding::{Coder, Reader, Writer};
use zstd::zstd_safe::{self, CCtx, DCtx};

const LONGEST_PREDICTED: usize = 1 << 14;
const ZSTD_LEVEL: i32 = 7;
const BAD_TEXT: Error = Error::Corrupt("the text cannot be unpacked");

/// Returns the bytes that must end the delta's body.
pub fn write(writer: &mut Writer, kept: &str, added: &str) -> Vec<u8> {
    let known = worth_learning(kept, added.len());
    if added.len() <= LONGEST_PREDICTED {
        let mut predictor = Predictor::new(known, added.len());
        added.bytes().for_each(|byte| _ = predictor.code(writer, byte));
        return Vec::new();
    }
    let mut packed = Vec::with_capacity(zstd_safe::compress_bound(added.len()));
    CCtx::create().compress_using_dict(&mut packed, added.as_bytes(), known, ZSTD_LEVEL).expect("there is room");
    writer.number(&mut NumberOdds::about(15), packed.len() as u64);
    packed
}

pub fn read(reader: &mut Reader, kept: &str, len: usize, body: &[u8]) -> Result<String, Error> {
    let (known, mut added) = (worth_learning(kept, len), Vec::with_capacity(len));
    if len <= LONGEST_PREDICTED {
        let mut predictor = Predictor::new(known, len);
        added.extend((0..len).map(|_| predictor.code(reader, 0)));
    } else {
        let packed_len = reader.number(&mut NumberOdds::about(15), 0) as usize;
        let packed = &body[body.len().checked_sub(packed_len).ok_or(BAD_TEXT)?..];
        DCtx::create().decompress_using_dict(&mut added, packed, known).map_err(|_| BAD_TEXT)?;
    }
    String::from_utf8(added).map_err(|_| BAD_TEXT)
}

/// The end of the kept text, and no more of it than the added text can repay. Being UTF-8, it cannot be mistaken for
/// a zstd dictionary with tables.
fn worth_learning(kept: &str, added: usize) -> &[u8] {
    let most = if added <= LONGEST_PREDICTED { (added * 128).min(1 << 16) } else { 1 << 20 };
    &kept.as_bytes()[kept.ceil_char_boundary(kept.len().saturating_sub(most))..]
}
