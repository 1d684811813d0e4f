//! How numbers become bytes. The protocol's formats are built on these too.

mod coder;
mod range;

pub use coder::{Coder, FlagModel, MAX_TOTAL, NumberModel};
pub use range::{Reader, Writer};

/// Seven bits to a byte, lowest first.
#[inline]
pub fn put_varint(out: &mut impl Extend<u8>, mut value: u64) {
    while value >= 0x80 {
        out.extend([value as u8 | 0x80]);
        value >>= 7;
    }
    out.extend([value as u8]);
}

/// Moves `bytes` past the number. None if they end first, or it is too long.
#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
