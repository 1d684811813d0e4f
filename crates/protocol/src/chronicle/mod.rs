//! What a peer tells a driver that keeps the documents' history.
//!
//! History is what a peer's user was shown, in that order. The driver hears of each change as it is shown, and so can date it.
//! Before a compaction or a new copy makes the peer forget those changes, it gets them as a [`Shown`], and plays them on a
//! thread of its own. Nothing in the protocol reads any of this. Work that makes many copies waits while the driver is [behind](Backlog).

mod notes;
mod replay;
mod sink;

pub use notes::{Arrival, Erasure, Held, LARGE_DELETE, Note, Shown, is_within};
pub use replay::{Checksum, Piece, Player, Recording, Step};
pub use sink::{Backlog, Gauge, Need, Sink, Work};

use crate::change::{Change, DocId};
use crate::naming::{Identity, is_hidden};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Passes notes to the driver, if that wants them.
#[derive(Default)]
pub(crate) struct Chronicler {
    sink: Option<Box<dyn Sink>>,
    /// The fleet's, when the ledger was last looked at.
    age: Option<Duration>,
    /// By the documents' numbers: whether the driver has had all their changes in a [`Shown`].
    told: Vec<bool>,
    /// A copy has been told since the store's last flush, which began this generation.
    is_unflushed: bool,
    generation: u32,
    /// How many new bases have left their document empty.
    pub emptyings: u64,
    /// As the [eraser](crate::erasures) last found them.
    pub erasures: BTreeMap<DocId, Erasure>,
    /// The next change to this document is a restore.
    pub restoring: Option<DocId>,
}

impl Chronicler {
    pub fn attach(&mut self, sink: Box<dyn Sink>) {
        self.sink = Some(sink);
    }

    pub fn is_attached(&self) -> bool {
        self.sink.is_some()
    }

    pub fn follows(&self, doc: &Identity) -> bool {
        self.is_attached() && !is_hidden(doc)
    }

    pub fn tell(&mut self, note: Note) {
        self.is_unflushed |= matches!(note, Note::Shown(_) | Note::Compacted(..));
        if let Some(sink) = &mut self.sink {
            sink.take(note);
        }
    }

    /// See [`Sink::stash`].
    pub fn stash(&mut self, bytes: Vec<u8>, need: Need) -> Option<Arc<dyn Piece>> {
        match &mut self.sink {
            Some(sink) => sink.stash(bytes, need),
            None => Some(Arc::new(bytes)),
        }
    }

    pub fn gauge(&self) -> Option<Gauge> {
        self.sink.as_ref()?.gauge()
    }

    /// See [`Sink::admits`].
    pub fn admits(&mut self, work: Work, least: u64, most: u64) -> bool {
        self.sink.as_mut().is_none_or(|sink| sink.admits(work, least, most))
    }

    /// The age that a start finds is not told, since it may be that of weeks ago.
    pub fn note_age(&mut self, age: Duration) {
        if self.age.replace(age).is_some_and(|before| before < age) {
            self.tell(Note::Aged(age));
        }
    }

    /// After each commit.
    pub fn note_generation(&mut self, generation: u32) {
        if std::mem::replace(&mut self.generation, generation) != generation && std::mem::take(&mut self.is_unflushed) {
            self.tell(Note::Flushed);
        }
    }

    /// Returns what it was.
    pub fn set_told(&mut self, doc: DocId, is_told: bool) -> bool {
        self.told.resize(self.told.len().max(doc.0 as usize + 1), false);
        std::mem::replace(&mut self.told[doc.0 as usize], is_told)
    }

    /// For each change that is added to the visible copy. An old copy has two lists of them.
    pub fn note_change(&mut self, doc: DocId, identity: &Identity, change: &Change, is_old_copy: bool) {
        if self.follows(identity) {
            self.set_told(doc, false);
            let (arrival, is_restore) = (Arrival::of(change), self.restoring.take_if(|it| *it == doc).is_some());
            let arrival = Arrival { is_key: arrival.is_key && !is_old_copy, is_restore, ..arrival };
            self.tell(Note::Arrived(identity.text(), arrival));
        }
    }
}
