//! A document, and the ways to read it. The other files of this crate each add one operation to it.
//!
//! A document is a sequence of characters, of which the deleted ones stay as markers. Each has an id, which names it,
//! and a **key**: the clock of its insert, with its stream to break ties. An insert goes right after its anchor, and
//! then past every character with a greater key. That walk is called the **scan**.

use crate::fingerprint::Fingerprint;
use crate::sequence::run::{self, COUNTER_LIMIT, Run};
use crate::sequence::{self, Sequence};
use crate::{Error, Id, Span, StreamId};
use std::fmt;
use std::ops::Range;

/// Stands in for the deletes that a thin document does not remember. No version has it, so it is never stable.
pub const FORGOTTEN: Id = Id { stream: StreamId(u64::MAX), counter: 0 };

/// Marks a marker that stands for a whole stretch of those that a thin document has dropped. A scan sees its key, and
/// to everything else it is missing.
pub const GAP: Id = Id { counter: 1, ..FORGOTTEN };

/// A delete of characters that another had deleted already. A run has room for only one delete, and few markers have
/// more, so these are kept beside the sequence.
#[derive(Clone, Copy, Debug)]
pub struct ExtraDelete {
    pub target: Span,
    pub delete: Id,
}

/// One replica of a text. Positions count code points.
///
/// Each stream's edits must come in the order of their counters, and every edit after those that it names.
#[derive(Clone, Default)]
pub struct Document {
    pub(crate) sequence: Sequence,
    pub(crate) extra_deletes: Vec<ExtraDelete>,
    /// The highest key that the document has ever held.
    pub(crate) clock: u64,
    /// The highest key that a purge has lowered or dropped. Whoever may still write has seen it.
    pub(crate) floor: u64,
    /// The characters that it has purged, so that a delta can tell those from characters that it never had.
    pub(crate) purged: Fingerprint,
    /// The last key given to a local insert.
    pub(crate) last_local_key: u64,
    /// Only in a thin document: no marker that it lacks has a key above this.
    pub(crate) thinned_at: Option<u64>,
}

impl Document {
    /// An empty document.
    pub fn new() -> Document {
        Document::default()
    }

    /// The length of the text in code points.
    #[inline]
    pub fn len(&self) -> usize {
        self.sequence.len()
    }

    /// Whether there is no text. There may still be markers.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The length of the text as a browser counts it.
    pub fn len_utf16(&self) -> usize {
        self.sequence.len_utf16()
    }

    /// The length of the text in UTF-8.
    pub fn live_bytes(&self) -> usize {
        self.sequence.live_bytes()
    }

    /// The highest key that it has ever held.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// How many deleted characters it still keeps a place for.
    pub fn markers(&self) -> u64 {
        self.sequence.markers()
    }

    /// Everything that it has allocated, spare room included. Costs a few nanoseconds a leaf.
    pub fn heap_bytes(&self) -> usize {
        self.sequence.heap_bytes() + self.extra_deletes.capacity() * size_of::<ExtraDelete>()
    }

    /// Gives back the room that editing has taken, which is up to 200 KB. Costs a pass through the leaves.
    pub fn shrink(&mut self) {
        self.sequence.shrink();
    }

    /// A copy of the whole text.
    pub fn text(&self) -> String {
        self.sequence.text()
    }

    /// A copy of the text between two positions.
    pub fn slice(&self, range: Range<usize>) -> Result<String, Error> {
        self.check_position(range.start.max(range.end))?;
        Ok(self.sequence.slice(range.start, range.len()))
    }

    /// The UTF-16 offset of a position.
    pub fn position_to_utf16(&self, position: usize) -> Result<usize, Error> {
        self.check_position(position).map(|()| self.sequence.to_utf16(position))
    }

    /// The position at a UTF-16 offset.
    pub fn position_from_utf16(&self, offset: usize) -> Result<usize, Error> {
        if offset > self.len_utf16() {
            return Err(Error::OutOfRange { position: offset, len: self.len_utf16() });
        }
        self.sequence.position_at_utf16(offset).ok_or(Error::InsideCharacter(offset))
    }

    /// The position of a live character, or of where a marker stands.
    pub fn position_of(&self, id: Id) -> Option<usize> {
        let (position, run) = self.sequence.position_of(self.sequence.streams.name(id)?)?;
        (!self.is_gap(&run)).then_some(position)
    }

    /// Where the live characters among `ids` stand, in the order of their ids.
    pub fn stretches_of(&self, ids: Span) -> Vec<std::ops::Range<usize>> {
        self.stretches_as(ids)
    }

    /// The same in any collection, such as one that holds a single stretch without allocating.
    pub fn stretches_as<T: Default + FromIterator<std::ops::Range<usize>>>(&self, ids: Span) -> T {
        let Some(name) = self.sequence.streams.name(ids.start) else { return T::default() };
        self.sequence.stretches(name, name + ids.len.min(COUNTER_LIMIT - ids.start.counter)).collect()
    }

    /// Who wrote the text: the length of each stretch of it, from left to right, and its stream.
    pub fn authors(&self) -> Vec<(StreamId, usize)> {
        let mut stretches: Vec<(StreamId, usize)> = Vec::new();
        self.sequence.for_each_run(|run| {
            let author = self.sequence.streams.id(run.name).stream;
            match stretches.last_mut() {
                Some((stream, len)) if *stream == author => *len += run.live(),
                _ if run.is_live() => stretches.push((author, run.live())),
                _ => {}
            }
        });
        stretches
    }

    /// Whether it came from [`Document::thinned`].
    pub fn is_thin(&self) -> bool {
        self.thinned_at.is_some()
    }

    #[inline]
    pub(crate) fn is_gap(&self, run: &Run) -> bool {
        self.is_thin() && !run.is_live() && self.sequence.streams.id(run.deleted_by) == GAP
    }

    /// Panics if the document contradicts itself. Slow: for tests.
    pub fn check_invariants(&self) {
        self.sequence.check_invariants();
        self.sequence.for_each_run(|run| assert!(run::key_at(run.key, run.len - 1) <= self.clock));
        assert!(self.floor <= self.clock, "no purged key is above the clock");
        for ExtraDelete { delete, .. } in &self.extra_deletes {
            assert!(self.sequence.streams.has_passed(*delete), "an extra delete is of a stream that has got that far");
        }
    }

    /// Checks what a document read from bytes has besides its sequence.
    pub(crate) fn checked(self) -> Result<Document, Error> {
        let sound = self.floor <= self.clock
            && self.clock < run::KEY_LIMIT
            && self.extra_deletes.iter().all(|extra| self.sequence.streams.has_passed(extra.delete));
        if sound { Ok(self) } else { Err(Error::Corrupt("the clock or a delete is out of bounds")) }
    }

    #[inline]
    pub(crate) fn check_position(&self, position: usize) -> Result<(), Error> {
        if position <= self.len() { Ok(()) } else { Err(Error::OutOfRange { position, len: self.len() }) }
    }

    /// Checks that an edit can have `len` ids from `id` on, and add `bytes` of text. Returns its stream's slot.
    #[inline]
    pub(crate) fn check_room(&self, id: Id, len: u64, bytes: usize) -> Result<Option<usize>, Error> {
        let streams = &self.sequence.streams;
        let slot = streams.slot(id.stream);
        if id.counter.saturating_add(len) >= run::COUNTER_LIMIT
            || self.live_bytes() + bytes > sequence::MAX_BYTES
            || (slot.is_none() && streams.is_full())
        {
            return Err(Error::TooLarge);
        }
        if slot.is_some_and(|slot| id.counter < streams[slot].next) { Err(Error::IdInUse(id)) } else { Ok(slot) }
    }
}

impl fmt::Debug for Document {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = f.debug_struct("Document");
        fields.field("len", &self.len()).field("markers", &self.markers()).field("clock", &self.clock);
        fields.finish_non_exhaustive()
    }
}
