//! Batches of changes along one link. The two ends must see the same batches in the same order.

use super::bytes::{put_number, take_byte, take_number, take_slice, text_of};
use super::{Malformed, read_change, write_change};
use crate::change::{Change, DocId};

pub struct ChangeEncoder {
    out: Vec<u8>,
    /// Each document's number on this link, from 1 in the order of first mention; 0 until then.
    numbers: Vec<u32>,
    mentioned: u32,
}

impl ChangeEncoder {
    pub fn new(_compress: bool) -> ChangeEncoder {
        ChangeEncoder { out: Vec::new(), numbers: Vec::new(), mentioned: 0 }
    }

    #[inline]
    pub fn push(&mut self, doc: DocId, name: &str, change: &Change) {
        let at = doc.0 as usize;
        if at >= self.numbers.len() {
            self.numbers.resize(at + 1, 0);
        }
        put_number(&mut self.out, self.numbers[at].into());
        if self.numbers[at] == 0 {
            self.mentioned += 1;
            self.numbers[at] = self.mentioned;
            self.out.push(name.len().try_into().expect("a name fits MAX_NAME_BYTES"));
            self.out.extend_from_slice(name.as_bytes());
        }
        write_change(&mut self.out, change);
    }

    /// The bytes of this batch so far, roughly.
    pub fn len(&self) -> usize {
        self.out.len()
    }

    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn finish(&mut self) -> Vec<u8> {
        let like_this_one = Vec::with_capacity(self.out.len().min(8192));
        std::mem::replace(&mut self.out, like_this_one)
    }
}

#[derive(Default)]
pub struct ChangeDecoder {
    docs: Vec<DocId>,
}

impl ChangeDecoder {
    pub fn new() -> ChangeDecoder {
        ChangeDecoder::default()
    }

    /// Appends one batch's changes to `out`. `doc_of` is called at a name's first mention.
    pub fn decode(
        &mut self,
        mut bytes: &[u8],
        mut doc_of: impl FnMut(&str) -> DocId,
        out: &mut Vec<(DocId, Change)>,
    ) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            let doc = match take_number(&mut bytes)?.checked_sub(1) {
                Some(at) => *self.docs.get(at as usize).ok_or(Malformed)?,
                None => {
                    let len = take_byte(&mut bytes)?;
                    let doc = doc_of(text_of(take_slice(&mut bytes, len.into())?)?);
                    self.docs.push(doc);
                    doc
                }
            };
            out.push((doc, read_change(&mut bytes)?));
        }
        Ok(())
    }
}
