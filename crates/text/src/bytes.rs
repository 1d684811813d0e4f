//! Texts and differences as bytes, and a reader that trusts nothing.

use crate::Error;
pub use crate::coding::put_varint;
use crate::coding::take_varint;
use std::borrow::Cow;
use std::ops::Range;

pub const TRUNCATED: Error = Error::Corrupt("they end too soon");

pub fn put_text(out: &mut Vec<u8>, text: &str) {
    put_varint(out, text.len() as u64);
    out.extend_from_slice(text.as_bytes());
}

/// The difference `value - from`, as a number that is small whenever the two are close.
#[inline]
pub fn zigzag(value: u64, from: u64) -> u64 {
    let difference = value.wrapping_sub(from) as i64;
    ((difference << 1) ^ (difference >> 63)) as u64
}

#[inline]
pub fn unzigzag(code: u64, from: u64) -> u64 {
    from.wrapping_add((code >> 1) ^ (code & 1).wrapping_neg())
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Error> {
        self.0.split_off_first().copied().ok_or(TRUNCATED)
    }

    #[inline]
    pub fn varint(&mut self) -> Result<u64, Error> {
        take_varint(&mut self.0).ok_or(TRUNCATED)
    }

    /// Reads how many things follow, each of which takes at least a byte.
    pub fn count(&mut self, limit: usize) -> Result<usize, Error> {
        let count = self.varint()?;
        if count <= limit.min(self.0.len()) as u64 { Ok(count as usize) } else { Err(TRUNCATED) }
    }

    #[inline]
    pub fn take(&mut self, len: u64) -> Result<&'a [u8], Error> {
        self.0.split_off(..usize::try_from(len).map_err(|_| TRUNCATED)?).ok_or(TRUNCATED)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (array, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Reads UTF-8 that follows its length.
    #[inline]
    pub fn text(&mut self) -> Result<&'a str, Error> {
        let len = self.varint()?;
        str::from_utf8(self.take(len)?).map_err(|_| Error::Corrupt("the text is not UTF-8"))
    }

    pub fn finish(self) -> Result<(), Error> {
        if self.0.is_empty() { Ok(()) } else { Err(Error::Corrupt("they go on too long")) }
    }
}

/// Bytes that are freed as they are read, if they are owned. Otherwise they would double the memory of what they make.
///
/// That takes an allocator which shrinks a large block in place, as the system's does.
pub struct Spool<'a> {
    bytes: Cow<'a, [u8]>,
    unread: Range<usize>,
}

impl<'a> Spool<'a> {
    const WORTH_FREEING: usize = 1 << 20;

    pub fn new(bytes: Cow<'a, [u8]>, unread: Range<usize>) -> Spool<'a> {
        Spool { bytes, unread }
    }

    #[inline]
    pub fn read<T>(&mut self, read: impl FnOnce(&mut Reader) -> Result<T, Error>) -> Result<T, Error> {
        let mut reader = Reader(&self.bytes[self.unread.clone()]);
        let value = read(&mut reader)?;
        self.unread.start = self.unread.end - reader.0.len();
        if let Cow::Owned(bytes) = &mut self.bytes
            && self.unread.start > Spool::WORTH_FREEING.max(bytes.len() / 4)
        {
            bytes.drain(..self.unread.start);
            bytes.shrink_to_fit();
            self.unread = 0..self.unread.len();
        }
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spool_gives_every_byte_once_and_keeps_little_of_what_it_gave() {
        let words = 0..2_000_000u32;
        let bytes: Vec<u8> = words.clone().flat_map(u32::to_le_bytes).collect();
        let mut spool = Spool::new(bytes.into(), 0..4 * words.len());
        words.for_each(|word| assert_eq!(spool.read(|reader| reader.array()), Ok(word.to_le_bytes())));
        assert!(spool.bytes.into_owned().capacity() <= Spool::WORTH_FREEING);
    }
}
