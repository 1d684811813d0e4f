//! Numbers and strings in whole bytes. Each reader moves the slice past what it took.

use super::Malformed;
use driftline_text::coding::take_varint;

#[inline(always)]
pub fn take_number(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    take_varint(bytes).ok_or(Malformed)
}

#[inline(always)]
pub fn take_byte(bytes: &mut &[u8]) -> Result<u8, Malformed> {
    bytes.split_off_first().copied().ok_or(Malformed)
}

#[inline(always)]
pub fn take_word(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let (word, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    *bytes = rest;
    Ok(u64::from_le_bytes(*word))
}

#[inline(always)]
pub fn take_slice<'a>(bytes: &mut &'a [u8], len: u64) -> Result<&'a [u8], Malformed> {
    bytes.split_off(..usize::try_from(len).map_err(|_| Malformed)?).ok_or(Malformed)
}

#[inline(always)]
pub fn text_of(bytes: &[u8]) -> Result<&str, Malformed> {
    // Most inserts are one ASCII keystroke, and looking that up is several times faster than validating it.
    const ASCII: &str = {
        const BYTES: [u8; 128] = {
            let (mut bytes, mut at) = ([0; 128], 0);
            while at < 128 {
                bytes[at] = at as u8;
                at += 1;
            }
            bytes
        };
        match str::from_utf8(&BYTES) {
            Ok(text) => text,
            Err(_) => unreachable!(),
        }
    };
    match *bytes {
        [byte @ ..0x80] => Ok(&ASCII[usize::from(byte)..usize::from(byte) + 1]),
        _ => str::from_utf8(bytes).map_err(|_| Malformed),
    }
}
