//! Batches of changes along one link. The two ends must see the same batches in the same order.
//!
//! A link's first byte says which form it uses. Inside a site that is plain records, each after its document's number:
//! any context would cost more time than the bytes it saves. Between sites, changes are `coded`.

use super::bytes::{take_byte, take_number, take_slice, text_of};
use super::coded::{CodingContext, Next, Reader, Sequence, Size, Writer};
use super::gathered::{Gathered, Uncoded};
use super::predictor::{Numbering, Prediction, Predictions, Predictor};
use super::record::read_change_within;
use super::{Allowance, Malformed, write_change};
use crate::change::{Change, DocId};
use driftline_text::coding::put_varint;
use driftline_text::work::Step;
use std::sync::Arc;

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
}

#[derive(Clone)]
enum BatchWriter {
    Plain(Vec<u8>, Numbering),
    Coded(CodedWriter),
}

#[derive(Clone, Default)]
struct CodedWriter {
    writer: Writer,
    predictor: Predictor,
    /// They follow all that has been written. There are none while the `predictor` is shared.
    gathered: Gathered,
    sequence: Sequence,
    /// How much of its reader's allowance this batch takes.
    allowance: u64,
    /// How many changes it has written, and how many it had at its last restart.
    changes: u64,
    restarted_at: u64,
    /// The reader has yet to be told of that.
    owes_restart: bool,
    size: Size,
}

impl CodedWriter {
    #[inline]
    fn begin(&mut self, next: Next) {
        Step::ChangeSent.charge(1);
        if std::mem::take(&mut self.owes_restart) {
            self.sequence.code(&mut self.writer, self.size.pick([Next::Restart, Next::RestartLean]));
        }
        self.sequence.code(&mut self.writer, next);
        self.changes += 1;
    }

    #[inline]
    fn push(&mut self, doc: DocId, name: &str, change: &Change) {
        self.begin(Next::Change);
        self.allowance += self.predictor.code(&mut self.writer, doc, name, change);
    }

    #[inline]
    fn write_gathered(&mut self) {
        if !self.gathered.changes.is_empty() {
            let mut changes = std::mem::take(&mut self.gathered).changes;
            self.predictor.prefetch(&changes);
            changes.drain(..).for_each(|it| self.push(it.doc, &it.name, &it.change));
            self.gathered.changes = changes;
        }
    }

    fn restart(&mut self, predictor: Predictor, size: Size) {
        self.write_gathered();
        (self.predictor, self.size, self.restarted_at, self.owes_restart) = (predictor, size, self.changes, true);
    }

    fn finish(&mut self) -> Vec<u8> {
        self.write_gathered();
        self.sequence.code(&mut self.writer, Next::End);
        let mut bytes = std::mem::take(&mut self.writer).finish();
        let shortest = std::mem::take(&mut self.allowance).saturating_sub(ALLOWANCE).div_ceil(EXPANSION);
        bytes.resize(bytes.len().max(shortest as usize), 0);
        bytes
    }
}

impl ChangeEncoder {
    /// The decoder learns the coding from the first batch.
    pub fn new(coding: Coding) -> ChangeEncoder {
        let form = match coding {
            Coding::Plain => BatchWriter::Plain(Vec::new(), Numbering::default()),
            Coding::Entropy => BatchWriter::Coded(CodedWriter::default()),
        };
        ChangeEncoder { form, has_begun: false, is_empty: true, unpacked_bytes: 0 }
    }

    /// Adds a change to the batch. The document's name is sent only at its first mention on this link.
    #[inline]
    pub fn push(&mut self, doc: DocId, name: &str, change: &Change) {
        match &mut self.form {
            BatchWriter::Plain(out, numbering) => {
                let doc = numbering.mention(doc);
                put_varint(out, doc.into());
                if doc == 0 {
                    put_varint(out, name.len() as u64);
                    out.extend_from_slice(name.as_bytes());
                }
                write_change(out, change);
            }
            BatchWriter::Coded(coded) => {
                coded.write_gathered();
                coded.push(doc, name, change);
            }
        }
        self.is_empty = false;
        self.unpacked_bytes += change.unpacked_bytes();
    }

    /// Gives the same bytes as [`ChangeEncoder::push`], but may put the coding off. Until then the change counts as so many
    /// `bytes`, and those of all such changes stay under `most_bytes`.
    #[inline]
    pub fn gather(&mut self, change: &Arc<Uncoded>, bytes: usize, most_bytes: usize) {
        match &mut self.form {
            BatchWriter::Coded(coded) if !coded.gathered.changes.is_empty() || !coded.predictor.is_shared() => {
                coded.gathered.changes.push(change.clone());
                coded.gathered.bytes += bytes;
                if coded.gathered.bytes >= most_bytes {
                    coded.write_gathered();
                }
                self.is_empty = false;
                self.unpacked_bytes += change.change.unpacked_bytes();
            }
            _ => self.push(change.doc, &change.name, &change.change),
        }
    }

    /// Whether it takes as little memory as it can.
    pub fn is_lean(&self) -> bool {
        self.coded().is_none_or(|coded| coded.size == Size::Lean)
    }

    /// For one that is not. It forgets what it has learnt, and from now on takes about half the memory, and a few more bytes.
    pub fn make_lean(&mut self) {
        self.coded_mut().restart(Predictor::lean(), Size::Lean);
    }

    /// The caller must end the batch before this passes its reader's limit.
    pub fn unpacked_bytes(&self) -> u64 {
        self.unpacked_bytes
    }

    /// The bytes of this batch so far, roughly.
    pub fn len(&self) -> usize {
        match &self.form {
            _ if self.is_empty => 0,
            BatchWriter::Plain(out, _) => out.len(),
            BatchWriter::Coded(coded) => coded.writer.size_bytes() + coded.gathered.bytes,
        }
    }

    /// Whether it has [`Coding::Entropy`].
    pub fn is_coded(&self) -> bool {
        self.coded().is_some()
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
            BatchWriter::Plain(out, _) => (PLAIN, std::mem::replace(out, Vec::with_capacity(out.len().min(8192)))),
            BatchWriter::Coded(coded) => (CODED, coded.finish()),
        };
        if !std::mem::replace(&mut self.has_begun, true) {
            bytes.insert(0, form);
        }
        bytes
    }
}

/// Sharing the work with other links. Only those with [`Coding::Entropy`] can.
impl ChangeEncoder {
    /// Whether another encoder is in step with it.
    pub fn is_shared(&self) -> bool {
        self.coded().is_some_and(|coded| coded.predictor.is_shared())
    }

    /// Whether the two would predict the next change alike.
    pub fn is_in_step_with(&self, other: &ChangeEncoder) -> bool {
        self.coded().zip(other.coded()).is_some_and(|(ours, theirs)| ours.predictor.is_in_step_with(&theirs.predictor))
    }

    /// Whether a restart costs few bytes: it has learnt little yet, or has had the use of that for so many `changes`.
    pub fn may_restart(&self, changes: u64) -> bool {
        self.coded().is_some_and(|coded| coded.changes < changes / 10 || coded.changes - coded.restarted_at >= changes)
    }

    /// Brings them into step. Each forgets the names, words and habits that it has learnt.
    pub fn restart_together(encoders: Vec<&mut ChangeEncoder>) {
        let predictor = Predictor::for_sharing();
        for coded in encoders.into_iter().map(ChangeEncoder::coded_mut) {
            coded.restart(predictor.clone(), Size::Full);
        }
    }

    /// For encoders that are in step. Each must then be given all the predictions, in order, before any other change.
    pub fn predict_together<'a>(
        mut encoders: Vec<&mut ChangeEncoder>,
        changes: impl Iterator<Item = (DocId, &'a str, &'a Change)>,
    ) -> Predictions {
        assert!(encoders.windows(2).all(|pair| pair[0].is_in_step_with(pair[1])), "their readers expect the same");
        // All let go of it first, so that it is copied only if some other encoder stays behind.
        let mut predictor = Predictor::default();
        encoders.iter_mut().for_each(|it| predictor = std::mem::take(&mut it.coded_mut().predictor));
        let predictions = predictor.predict(changes);
        encoders.into_iter().for_each(|it| it.coded_mut().predictor = predictor.clone());
        predictions
    }

    /// Adds a change that has been predicted for it. The decoder drops one that `is_echo`.
    #[inline]
    pub fn push_predicted(&mut self, prediction: Prediction, is_echo: bool) {
        let coded = self.coded_mut();
        debug_assert!(coded.gathered.changes.is_empty(), "an encoder that is in step gathers nothing");
        coded.begin(if is_echo { Next::Echo } else { Next::Change });
        coded.allowance += prediction.write(&mut coded.writer);
        self.is_empty = false;
        self.unpacked_bytes += prediction.unpacked_bytes();
    }

    fn coded(&self) -> Option<&CodedWriter> {
        if let BatchWriter::Coded(coded) = &self.form { Some(coded) } else { None }
    }

    fn coded_mut(&mut self) -> &mut CodedWriter {
        let BatchWriter::Coded(coded) = &mut self.form else { panic!("a plain link predicts nothing") };
        coded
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
    context: Option<Box<(Sequence, CodingContext)>>,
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
        if let Some((sequence, context)) = self.context.as_deref_mut() {
            context.allowance = Allowance(left.0.min(ALLOWANCE + EXPANSION * bytes.len() as u64));
            let mut reader = Reader::new(bytes);
            loop {
                match (sequence.last, sequence.code(&mut reader, Next::End)) {
                    (_, Next::End) => return Ok(()),
                    (Next::Restart | Next::RestartLean, Next::Restart | Next::RestartLean) => return Err(Malformed),
                    (_, next @ (Next::Restart | Next::RestartLean)) => {
                        context.restart(if next == Next::Restart { Size::Full } else { Size::Lean });
                        self.docs.clear();
                    }
                    (_, next) => {
                        Step::ChangePredicted.charge(1);
                        let coded = context.code(&mut reader, None)?;
                        left.spend((self.weigh)(&coded.change), 1)?;
                        self.docs.extend(coded.name.map(|name| doc_of(&name)));
                        if next == Next::Change {
                            out.push((self.docs[coded.doc as usize - 1], coded.change));
                        }
                    }
                }
            }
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
