//! Changes for a thin link, under a range coder. Both ends keep the same picture of what each author is doing, and
//! predict the next change from that, so only surprises cost bits.
//!
//! Every function here serves both ends. The writer passes what is `known`; the reader passes nothing, and gets it
//! back. Predictions affect only the cost, so whatever is written is read back exactly.

mod authors;
mod caret;
mod context;
mod edits;
mod letters;
mod odds;
mod order;
mod places;
mod prefetch;
mod seal_lines;
mod seals;
mod sequence;
mod size;
mod sparse;
mod streams;
mod tape;

pub use context::CodingContext;
pub use driftline_text::coding::{Coder, Reader, Writer};
pub use letters::LONG_TEXT_BYTES;
pub use sequence::{Next, Sequence};
pub use size::Size;
pub use tape::Tape;

use super::{Malformed, require};
use crate::change::{Change, EDIT_BYTES, Index};
use crate::naming::MAX_IDENTITY_BYTES;
use authors::{Author, NextAuthor};
use caret::Caret;
use compact_str::CompactString;
use context::{AS_EXPECTED, Doc, NEAR_EXPECTED, NEAR_OWN, SHORT_GAPS};
use driftline_text::Id;
use edits::{ARRIVED, TYPE_ELSEWHERE};
use letters::Typed;
use smallvec::SmallVec;
use streams::push_sparingly;

/// A change with its document, which a link numbers from 1 in the order of first mention.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// 0 at the first mention.
    pub doc: u32,
    pub name: &'a str,
    pub change: &'a Change,
}

pub struct Coded {
    pub doc: u32,
    /// At the first mention.
    pub name: Option<CompactString>,
    pub change: Change,
}

impl CodingContext {
    /// One change.
    pub fn code(&mut self, coder: &mut impl Coder, known: Option<Known>) -> Result<Coded, Malformed> {
        let (first, change) = (known.map(|known| known.change.edits[0].id()), known.map(|known| known.change));
        let (depth, (mut author, name)) =
            match self.authors.next(coder, first.zip(known).map(|(id, known)| (id.stream, known.doc)))? {
                NextAuthor::Known { depth, author } => (Some(depth), (author, None)),
                NextAuthor::Newcomer => (None, self.newcomer(coder, known)?),
            };
        let count = self.heading(coder, &mut author, change);
        self.allowance.spend(count, EDIT_BYTES)?;
        let mut edits = SmallVec::with_capacity(count as usize);
        for at in 0..count as usize {
            edits.push(self.edit(coder, &mut author, change.map(|change| &change.edits[at]))?);
        }

        self.last_doc = author.doc;
        if let Some(stream) = self.streams.at(author.stream_slot.into(), author.next.stream) {
            (stream.next, stream.doc) = (author.next.counter, author.doc);
        }
        match depth {
            Some(depth) if author.moves[0] == TYPE_ELSEWHERE => self.authors.put_on_top(depth, author),
            Some(depth) => self.authors.put_back_in_round(depth, author),
            None if known.is_some() => self.authors.add_and_index(author),
            None => self.authors.add(author),
        }
        Ok(Coded { doc: author.doc, name, change: Change { basis: Index(author.basis), edits } })
    }

    /// An author who is new in this document, and its document's name if that is new too.
    fn newcomer(
        &mut self,
        coder: &mut impl Coder,
        known: Option<Known>,
    ) -> Result<(Author, Option<CompactString>), Malformed> {
        let slot = self.streams.code(coder, known.map(|known| known.change.edits[0].id().stream))?;
        let (stream, wanted, mut name) = (self.streams.slots[slot], known.map_or(0, |known| known.doc), None);
        let how = [0, self.last_doc, stream.doc].iter().position(|&doc| doc == wanted).unwrap_or(3);
        let doc = match self.odds.doc.choice(coder, how) {
            0 => {
                let known = known.map_or("", |known| known.name);
                let count = coder.number(&mut self.odds.name_len, known.chars().count() as u64);
                let text = self.text(coder, &mut Typed::default(), known, count)?;
                require(name.insert(text).len() <= MAX_IDENTITY_BYTES)?;
                push_sparingly(&mut self.docs, Doc::default());
                self.docs.len() as u32
            }
            1 => self.last_doc,
            2 => stream.doc,
            _ => coder.number(&mut self.odds.doc_number, wanted.into()) as u32,
        };
        let author = Author {
            next: Id { stream: stream.id, counter: stream.next },
            doc,
            stream_slot: slot as u16,
            basis: self.last_basis,
            clock: self.docs.get((doc as usize).wrapping_sub(1)).ok_or(Malformed)?.clock,
            caret: Caret::default(),
            typed: Typed::default(),
            moves: [ARRIVED; 2],
            skips: [0; 2],
        };
        Ok((author, name))
    }

    /// The change's first counter and its basis go into `author`. Gives the number of its edits.
    #[inline]
    fn heading(&mut self, coder: &mut impl Coder, author: &mut Author, known: Option<&Change>) -> u64 {
        let stream = self.streams.at(author.stream_slot.into(), author.next.stream);
        let (expected, odds) = (stream.map_or(author.next.counter, |stream| stream.next), &mut self.odds);
        let (counter, basis, count) =
            known.map_or((0, 0, 0), |change| (change.edits[0].id().counter, change.basis.0, change.edits.len() as u64));
        let own = author.next.counter;
        let how = match counter.wrapping_sub(own) {
            _ if counter == expected => AS_EXPECTED,
            gap if gap < SHORT_GAPS as u64 => 1 + gap as usize,
            _ if counter.abs_diff(expected) < counter.abs_diff(own) => NEAR_EXPECTED,
            _ => NEAR_OWN,
        };
        let (is_new, [last, before_last]) = (author.moves[0] == ARRIVED, author.skips);
        let skips = if is_new { &mut odds.first_skip } else { &mut odds.skips[last as usize][before_last as usize] };
        let (how, far) = (skips.choice(coder, how), &mut odds.counter[usize::from(is_new)]);
        author.skips = [how as u8, last];
        author.next.counter = match how {
            AS_EXPECTED => expected,
            NEAR_EXPECTED => far.offset(coder, expected, counter),
            NEAR_OWN => far.offset(coder, own, counter),
            _ => own.wrapping_add(how as u64 - 1),
        };
        let is_behind = usize::from(author.basis != self.last_basis);
        if coder.flag(&mut odds.is_usual[is_behind], (basis, count) == (author.basis, 1)) {
            return 1;
        }
        if !coder.flag(&mut odds.basis_is_last[is_behind], basis == self.last_basis) {
            self.last_basis = odds.basis.offset(coder, self.last_basis, basis);
        }
        author.basis = self.last_basis;
        coder.number(&mut odds.more_edits, count.wrapping_sub(1)).saturating_add(1)
    }
}
