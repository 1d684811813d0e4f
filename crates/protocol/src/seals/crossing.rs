//! Proof of whether another's change was made with an edit of this peer's in view.
//!
//! A link that seems to be up may be dead, or may hold changes back. So being in contact does not make two edits live typing.

use super::sketch::Sketch;
use crate::change::Change;
use driftline_text::{Edit, Id, Span, StreamId, Version};
use smallvec::SmallVec;
use std::sync::Arc;

/// In characters.
pub const A_WORD: u64 = 10;
/// A trace with no more stretches than these keeps them all, and may be copied.
const FEW_DELETES: usize = 64;

/// How another's change has met an edit. The later is the worse.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Crossing {
    /// Its author had seen the edit, or no change has come.
    #[default]
    None,
    Unproved,
    /// It came within seconds and has a low clock, but that proves nothing of an insert after its author's own text.
    Likely,
    /// It was made without seeing that.
    Blind,
    /// It has also typed among characters that were deleted.
    Inside,
    /// It has also deleted some of the same characters.
    SameText,
}

/// Another's change, ready to be held against many pending seals.
pub struct Arrival<'a> {
    pub change: &'a Change,
    /// Of the characters that it names.
    pub sketch: Sketch,
    names: SmallVec<[Span; 2]>,
    /// The lowest of its inserts that do not type on from its author's own. Those pass every clock that their author has seen.
    clock: Option<u64>,
    /// How it has met the document's [`Pool`].
    in_the_pool: Option<Crossing>,
}

impl Arrival<'_> {
    pub fn of<'a>(change: &'a Change, pool: &Pool) -> Arrival<'a> {
        let clock = |edit: &Edit| match edit {
            Edit::Insert { id, anchor, clock, .. } if anchor.is_none_or(|it| it.stream != id.stream) => Some(*clock),
            _ => None,
        };
        let names = SmallVec::from_iter(change.edits.iter().flat_map(Edit::names));
        Arrival {
            change,
            sketch: Sketch::of(names.iter().copied()),
            names,
            clock: change.edits.iter().filter_map(clock).min(),
            in_the_pool: crossing_by_names(change, &pool.trace.deleted),
        }
    }

    pub fn names_any(&self, mut ids: impl Iterator<Item = Span>) -> bool {
        ids.any(|ours| self.names.iter().any(|&it| overlap(it, ours)))
    }

    pub fn deletes_any(&self, mut ids: impl Iterator<Item = Span>) -> bool {
        ids.any(|ours| self.change.targets().any(|it| overlap(it, ours)))
    }

    /// Whether it inserts with no higher clock than the `trace` did, be that after its author's own text.
    pub fn has_a_low_clock(&self, trace: &Trace) -> bool {
        self.change.edits.iter().any(|it| matches!(*it, Edit::Insert { clock, .. } if Some(clock) <= trace.clock))
    }

    pub fn begins_the_text(&self) -> bool {
        self.change.edits.iter().any(|it| matches!(it, Edit::Insert { anchor: None, .. }))
    }
}

#[inline]
pub fn overlap(a: Span, b: Span) -> bool {
    a.start.stream == b.start.stream && a.start.counter < b.end().counter && b.start.counter < a.end().counter
}

/// What the edits of one pending seal have done, of which nobody who had seen them could be unaware.
#[derive(Clone, Default)]
pub struct Trace {
    pub deleted: Version,
    /// The highest of their inserts.
    clock: Option<u64>,
    most_at_once: u64,
    /// The last of the others who have deleted from its words since.
    pub other_deleter: Option<StreamId>,
    /// What it had deleted up to this edit, which no checkpoint had.
    older: Option<Arc<(Id, Version)>>,
    /// More of its deletes are in the document's [`Pool`].
    is_pooled: bool,
}

/// The deletes of long traces whose passages have been divided. A deleted character does not say which part it was in, so every part
/// answers for them all. With a copy each, the parts of a text that is edited all over would come to hold every delete.
#[derive(Default)]
pub struct Pool {
    trace: Trace,
    last_edit: Option<Id>,
}

impl Pool {
    /// Must come before a `trace` goes to several seals of this `edit`.
    pub fn share(&mut self, trace: &mut Trace, edit: Id) {
        if trace.deleted.spans().nth(FEW_DELETES).is_some() {
            self.trace.deleted.extend(std::mem::take(&mut trace.deleted).spans());
            (trace.older, trace.is_pooled, self.last_edit) = (None, true, Some(edit));
        }
    }

    /// It forgets the deletes that a checkpoint has.
    pub fn note_checkpoint(&mut self, is_cut: impl Fn(Id) -> bool) {
        match self.last_edit {
            Some(edit) if !is_cut(edit) => self.trace.note_checkpoint(edit, is_cut),
            _ => *self = Pool::default(),
        }
    }
}

impl Trace {
    pub fn is_empty(&self) -> bool {
        self.deleted.is_empty() && !self.is_pooled && self.clock.is_none() && self.other_deleter.is_none()
    }

    /// A passage that is edited without a pause never proves prompt. So its trace forgets the deletes that a checkpoint has, as
    /// their own seals would have. Its last is this `edit`.
    pub fn note_checkpoint(&mut self, edit: Id, is_cut: impl Fn(Id) -> bool) {
        if let Some(older) = self.older.take_if(|it| is_cut(it.0)) {
            self.deleted = self.deleted.without(&older.1);
        }
        if self.older.is_none() && self.deleted.spans().nth(FEW_DELETES).is_some() {
            self.older = Some(Arc::new((edit, self.deleted.clone())));
        }
    }

    pub fn add(&mut self, own: &Change) {
        self.deleted.extend(own.targets());
        self.most_at_once = self.most_at_once.max(own.targets().map(|ids| ids.len).sum());
        self.clock = self.clock.max(own.inserts().then(|| own.clock()));
    }

    pub fn merge(&mut self, other: &Trace) {
        self.deleted.merge(&other.deleted);
        self.clock = self.clock.max(other.clock);
        self.most_at_once = self.most_at_once.max(other.most_at_once);
        self.other_deleter = self.other_deleter.or(other.other_deleter);
        self.is_pooled |= other.is_pooled;
        self.older = self.older.take().or_else(|| other.older.clone());
    }

    pub fn has_replaced(&self) -> bool {
        self.clock.is_some() && (self.is_pooled || !self.deleted.is_empty())
    }

    /// Whether one of them has deleted more than a word, as no typing does.
    pub fn is_large(&self) -> bool {
        self.most_at_once > A_WORD
    }

    /// How their change has met those of its deletes that are in the [`Pool`].
    pub fn crossing_in_the_pool(&self, theirs: &Arrival) -> Option<Crossing> {
        theirs.in_the_pool.filter(|_| self.is_pooled)
    }

    /// An edit names only live characters.
    pub fn crossing(&self, theirs: &Arrival) -> Crossing {
        let by_clock =
            if theirs.clock.is_some() && theirs.clock <= self.clock { Crossing::Blind } else { Crossing::Unproved };
        crossing_by_names(theirs.change, &self.deleted).max(self.crossing_in_the_pool(theirs)).unwrap_or(by_clock)
    }
}

/// None unless the `change` names some of the `deleted` characters.
fn crossing_by_names(change: &Change, deleted: &Version) -> Option<Crossing> {
    let inside = change.edits.iter().filter(|it| it.names().any(|ids| deleted.touches(ids)));
    inside.map(|it| if matches!(it, Edit::Delete { .. }) { Crossing::SameText } else { Crossing::Inside }).max()
}
