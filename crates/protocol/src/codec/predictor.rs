//! Predicting a change once, for all the links that have carried the same changes.
//!
//! Such links are **in step**: they point to one [`CodingContext`]. One that codes anything by itself first takes a copy, and
//! its reader notices nothing. So sharing can change what a link costs, but never what its bytes say.

use super::Allowance;
use super::coded::{Coder, CodingContext, Known, Size, Tape, Writer};
use super::gathered::Uncoded;
use crate::change::{Change, DocId};
use driftline_text::work::Step;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

/// For fewer changes, most of the odds would be read in vain.
const FEWEST_PREFETCHED: usize = 4;

/// Each document's number on a link, from 1 in the order of first mention.
#[derive(Clone, Default)]
pub(super) struct Numbering(FxHashMap<DocId, u32>);

impl Numbering {
    /// The document's number, or 0 if this is its first mention.
    #[inline]
    pub fn mention(&mut self, doc: DocId) -> u32 {
        let next = self.0.len() as u32 + 1;
        match self.0.entry(doc) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                new.insert(next);
                0
            }
        }
    }
}

/// All that the sending end of a coded link remembers. A clone is in step with it.
#[derive(Clone, Default)]
pub(super) struct Predictor(Option<Arc<(Numbering, CodingContext)>>);

impl Predictor {
    /// One that has seen nothing, and whose clones share what it will see.
    pub fn for_sharing() -> Predictor {
        Predictor(Some(Arc::default()))
    }

    pub fn lean() -> Predictor {
        Predictor(Some(Arc::new((Numbering::default(), CodingContext::new(Size::Lean)))))
    }

    pub fn is_shared(&self) -> bool {
        self.0.as_ref().is_some_and(|state| Arc::strong_count(state) > 1)
    }

    pub fn is_in_step_with(&self, other: &Predictor) -> bool {
        self.0.as_ref().zip(other.0.as_ref()).is_some_and(|(ours, theirs)| Arc::ptr_eq(ours, theirs))
    }

    /// Returns how much of its reader's allowance the change takes.
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, doc: DocId, name: &str, change: &Change) -> u64 {
        Step::ChangePredicted.charge(1);
        let (numbering, context) = Arc::make_mut(self.0.get_or_insert_default());
        context.allowance = Allowance::UNLIMITED;
        context.code(coder, Some(Known { doc: numbering.mention(doc), name, change })).expect("our changes are sound");
        Allowance::UNLIMITED.0 - context.allowance.0
    }

    /// Reads the memory that coding these will need, and changes nothing.
    pub fn prefetch(&self, changes: &[Arc<Uncoded>]) {
        let Some((numbering, context)) = self.0.as_deref().filter(|_| changes.len() >= FEWEST_PREFETCHED) else {
            return;
        };
        let known = |it: &'_ Uncoded| numbering.0.get(&it.doc).copied();
        context.prefetch(&Vec::from_iter(changes.iter().filter_map(|it| Some((known(it)?, &it.change)))));
    }

    pub fn predict<'a>(&mut self, changes: impl Iterator<Item = (DocId, &'a str, &'a Change)>) -> Predictions {
        let mut tape = Tape::default();
        let record = |(doc, name, change): (DocId, &str, &Change)| {
            let start = tape.len();
            let allowance = self.code(&mut tape, doc, name, change);
            Recorded { steps: start..tape.len(), allowance, unpacked_bytes: change.unpacked_bytes() }
        };
        Predictions { changes: changes.map(record).collect(), tape }
    }
}

/// Some changes as they are to be written, by each of the links for which they were predicted.
pub struct Predictions {
    tape: Tape,
    changes: Vec<Recorded>,
}

struct Recorded {
    steps: Range<usize>,
    allowance: u64,
    unpacked_bytes: u64,
}

impl Predictions {
    /// One for each change, in order.
    pub fn iter(&self) -> impl Iterator<Item = Prediction<'_>> {
        self.changes.iter().map(|change| Prediction { tape: &self.tape, change })
    }
}

/// One of the [`Predictions`].
#[derive(Clone, Copy)]
pub struct Prediction<'a> {
    tape: &'a Tape,
    change: &'a Recorded,
}

impl Prediction<'_> {
    /// Its change's [`Change::unpacked_bytes`].
    pub fn unpacked_bytes(self) -> u64 {
        self.change.unpacked_bytes
    }

    /// Does what [`Predictor::code`] would have.
    #[inline]
    pub(super) fn write(self, writer: &mut Writer) -> u64 {
        self.tape.play(self.change.steps.clone(), writer);
        self.change.allowance
    }
}
