//! Batches of changes along one link. The two ends must see the same batches in the same order.
//!
//! A link's first byte says which form it uses. Inside a site that is plain records, each after its document's number:
//! any context would cost more time than the bytes it saves. Between sites, changes are `coded`.

use super::bytes::{take_byte, take_number, take_slice, text_of};
use super::coded::{CodingContext, Known, Reader, Writer};
use super::record::read_change_within;
use super::{Allowance, Malformed, write_change};
use crate::change::{Change, DocId};
use driftline_text::coding::put_varint;

const PLAIN: u8 = 0;
const CODED: u8 = 1;

/// A coded batch may unpack to this much memory, plus `EXPANSION` for each of its bytes. The writer pads one that is too
/// dense, which takes tens of thousands of changes at under a byte each.
const ALLOWANCE: u64 = 4 << 20;
const EXPANSION: u64 = 128;

/// How one link writes its changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    /// Each by itself, which takes the least time.
    Plain,
    /// Each predicted from those before it, which takes the fewest bytes.
    Entropy,
}

/// The sending end of one link's changes.
#[derive(Clone)]
pub struct ChangeEncoder {
    form: BatchWriter,
    has_begun: bool,
    is_empty: bool,
    /// What this batch's changes take in memory.
    unpacked_bytes: u64,
    /// Each document's number on this link, from 1 in the order of first mention; 0 until then.
    numbers: Vec<u32>,
    mentioned: u32,
}

#[derive(Clone)]
enum BatchWriter {
    Plain(Vec<u8>),
    Coded(Writer, Box<CodingContext>),
}

impl ChangeEncoder {
    /// The decoder learns the coding from the first batch.
    pub fn new(coding: Coding) -> ChangeEncoder {
        let form = match coding {
            Coding::Plain => BatchWriter::Plain(Vec::new()),
            Coding::Entropy => BatchWriter::Coded(Writer::default(), Box::default()),
        };
        ChangeEncoder { form, has_begun: false, is_empty: true, unpacked_bytes: 0, numbers: Vec::new(), mentioned: 0 }
    }

    /// Adds a change to the batch. The document's name is sent only at its first mention on this link.
    #[inline]
    pub fn push(&mut self, doc: DocId, name: &str, change: &Change) {
        let doc = self.mention(doc);
        match &mut self.form {
            BatchWriter::Plain(out) => {
                put_varint(out, doc.into());
                if doc == 0 {
                    put_varint(out, name.len() as u64);
                    out.extend_from_slice(name.as_bytes());
                }
                write_change(out, change);
            }
            BatchWriter::Coded(writer, context) => {
                if self.is_empty {
                    context.allowance = Allowance::UNLIMITED;
                }
                context.code(writer, Some(Known { doc, name, change })).expect("our own changes are sound");
            }
        }
        self.is_empty = false;
        self.unpacked_bytes += change.unpacked_bytes();
    }

    /// The caller must end the batch before this passes its reader's limit.
    pub fn unpacked_bytes(&self) -> u64 {
        self.unpacked_bytes
    }

    /// The bytes of this batch so far, roughly.
    pub fn len(&self) -> usize {
        match &self.form {
            _ if self.is_empty => 0,
            BatchWriter::Plain(out) => out.len(),
            BatchWriter::Coded(writer, _) => writer.size_bytes(),
        }
    }

    /// Whether this batch has no change yet.
    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// Ends the batch. With no changes in it, it has no bytes and need not be sent.
    pub fn finish(&mut self) -> Vec<u8> {
        if std::mem::replace(&mut self.is_empty, true) {
            return Vec::new();
        }
        self.unpacked_bytes = 0;
        let (form, mut bytes) = match &mut self.form {
            BatchWriter::Plain(out) => (PLAIN, std::mem::replace(out, Vec::with_capacity(out.len().min(8192)))),
            BatchWriter::Coded(writer, context) => {
                context.code(writer, None).expect("an end is always sound");
                let mut bytes = std::mem::take(writer).finish();
                let shortest = (u64::MAX - context.allowance.0).saturating_sub(ALLOWANCE).div_ceil(EXPANSION);
                bytes.resize(bytes.len().max(shortest as usize), 0);
                (CODED, bytes)
            }
        };
        if !std::mem::replace(&mut self.has_begun, true) {
            bytes.insert(0, form);
        }
        bytes
    }

    /// The document's number before this mention.
    #[inline]
    fn mention(&mut self, DocId(doc): DocId) -> u32 {
        if doc as usize >= self.numbers.len() {
            self.numbers.resize(doc as usize + 1, 0);
        }
        let number = self.numbers[doc as usize];
        if number == 0 {
            self.mentioned += 1;
            self.numbers[doc as usize] = self.mentioned;
        }
        number
    }
}

/// The receiving end of one link's changes.
#[derive(Clone)]
pub struct ChangeDecoder {
    limit: Allowance,
    weigh: fn(&Change) -> u64,
    has_begun: bool,
    has_failed: bool,
    /// Only if the link is coded.
    context: Option<Box<CodingContext>>,
    docs: Vec<DocId>,
}

impl ChangeDecoder {
    /// It refuses a batch whose changes' [`Change::unpacked_bytes`] come to more than this.
    pub fn new(most_unpacked_bytes: u64) -> ChangeDecoder {
        let (limit, weigh) = (Allowance(most_unpacked_bytes), Change::unpacked_bytes);
        ChangeDecoder { limit, weigh, has_begun: false, has_failed: false, context: None, docs: Vec::new() }
    }

    /// For a caller that keeps no names. It goes by [`Change::nameless_bytes`].
    pub(crate) fn of_one_document(most_bytes: u64) -> ChangeDecoder {
        ChangeDecoder { weigh: Change::nameless_bytes, ..ChangeDecoder::new(most_bytes) }
    }

    /// Appends one batch's changes to `out`, or none if it is malformed. `doc_of` is called at a name's first mention.
    /// Damage is not always noticed: the link must check its own bytes.
    pub fn decode(
        &mut self,
        bytes: &[u8],
        doc_of: impl FnMut(&str) -> DocId,
        out: &mut Vec<(DocId, Change)>,
    ) -> Result<(), Malformed> {
        let before = out.len();
        self.has_failed = self.has_failed || self.read(bytes, doc_of, out).is_err();
        if self.has_failed {
            out.truncate(before);
            return Err(Malformed);
        }
        Ok(())
    }

    fn read(
        &mut self,
        mut bytes: &[u8],
        mut doc_of: impl FnMut(&str) -> DocId,
        out: &mut Vec<(DocId, Change)>,
    ) -> Result<(), Malformed> {
        if bytes.is_empty() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.context = match take_byte(&mut bytes)? {
                PLAIN => None,
                CODED => Some(Box::default()),
                _ => return Err(Malformed),
            };
        }
        // Both forms take the very same changes, so that whatever came by one link can go on by any other.
        let mut left = self.limit;
        if let Some(context) = &mut self.context {
            context.allowance = Allowance(left.0.min(ALLOWANCE + EXPANSION * bytes.len() as u64));
            let mut reader = Reader::new(bytes);
            while let Some(coded) = context.code(&mut reader, None)? {
                left.spend((self.weigh)(&coded.change), 1)?;
                self.docs.extend(coded.name.map(|name| doc_of(&name)));
                out.push((self.docs[coded.doc as usize - 1], coded.change));
            }
            return Ok(());
        }
        while !bytes.is_empty() {
            let mut number = take_number(&mut bytes)? as usize;
            if number == 0 {
                let len = take_number(&mut bytes)?;
                self.docs.push(doc_of(text_of(take_slice(&mut bytes, len)?)?));
                number = self.docs.len();
            }
            let change = read_change_within(&mut bytes, left)?;
            left.spend((self.weigh)(&change), 1)?;
            out.push((*self.docs.get(number - 1).ok_or(Malformed)?, change));
        }
        Ok(())
    }
}
