//! What a peer tells a driver that keeps the documents' history.
//!
//! History is what compaction throws away. Each time that changes leave a journal for a base, the driver gets a [`Chapter`]:
//! what they did to the text, by position, with their authors. Changes carry no time, so it also hears when some of them
//! arrive. Nothing in the protocol reads any of this, and a driver may lose any note.

use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::naming::{Identity, is_hidden};
use crate::time::Time;
use driftline_text::{Document, Id, Splice, apply_telling, deleters};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// Keystrokes that follow each other more closely than this share a time, for up to the second of these.
const TYPING_PAUSE: Duration = Duration::from_millis(1500);
const LONGEST_BURST: Duration = Duration::from_secs(10);
/// A delete of more characters than this is never taken for a typist's correction.
pub const LARGE_DELETE: u64 = 200;

/// Documents are named by their identities. Hidden ones have no history.
pub enum Note {
    /// The peer has been opened. A crash may have undone compactions, whose changes will then be told again.
    Opened {
        /// The checkpoint of each document's base.
        bases: Vec<(Arc<str>, Index)>,
        /// The disk may be a backup, which lacks those changes too.
        may_be_old: bool,
    },
    /// A change has been journalled just now. One that is not told of has the time of the change before it.
    Arrived {
        /// Which document.
        doc: Arc<str>,
        /// The first of the change's ids.
        change: Id,
        /// It deletes more than a typist's slip, so the text before it is worth listing.
        begins_version: bool,
        /// It deletes more than [`LARGE_DELETE`], so its time must outlast a crash.
        is_large_delete: bool,
    },
    /// Changes have left the journal.
    Chapter(Chapter),
    /// The store has begun a flush. A crash no longer undoes the compactions so far, so their chapters should be durable too.
    Flushed,
    /// All that the driver has of a document must go. Each start tells it again.
    Forget {
        /// Which document.
        doc: Arc<str>,
        /// The same as last time, unless there is a new reason.
        order: u64,
        /// The checkpoint of its base.
        base: Index,
    },
    /// The document has left the disk with its folder, and its history goes too. Each start tells it again.
    Dropped(Arc<str>),
    /// A document's first base has come since its folder was joined. Its history begins now, with that.
    Joined {
        /// Which document.
        doc: Arc<str>,
        /// Of the base's text.
        text: Checksum,
        /// The checkpoint of the base.
        base: Index,
    },
}

/// Tells texts apart, unless somebody has made them collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// The length of the text.
    pub bytes: u64,
    crc: u32,
}

impl Checksum {
    /// That of the empty text is the default.
    pub fn of(text: &str) -> Checksum {
        Checksum { bytes: text.len() as u64, crc: crc32fast::hash(text.as_bytes()) }
    }
}

/// How a document's text got from one base to the next.
#[derive(Clone)]
pub struct Chapter {
    /// Which document.
    pub doc: Arc<str>,
    /// Of the text that it began with.
    pub before: Checksum,
    /// Each refers to the text that the one before it left.
    pub steps: Vec<Step>,
    /// What each step deleted and then what it inserted, end to end.
    pub words: String,
    /// The text that it led to.
    pub text: String,
    /// The checkpoint of the new base.
    pub to: Index,
    /// No change is left in the journal.
    pub is_last: bool,
}

/// One splice of a [`Chapter`]. A change that did nothing has an empty one.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// The first id of its change. None if it came just now, in another peer's copy.
    pub change: Option<Id>,
    /// None for a delete whose marker was gone before it came.
    pub author: Option<PeerId>,
    /// In code points.
    pub position: u32,
    /// How many bytes of the words it deleted.
    pub deleted: u32,
    /// How many it inserted.
    pub inserted: u32,
}

impl Chapter {
    /// Whether it is of a new base, which is durable with the next commit. A compaction is only with the next flush.
    pub fn is_logged(&self) -> bool {
        self.steps.last().is_none_or(|step| step.change.is_none())
    }

    pub(crate) fn begin(doc: &Identity, base: &Document) -> Chapter {
        let (before, (steps, words, text, to, is_last)) = (Checksum::of(&base.text()), Default::default());
        Chapter { doc: doc.text(), before, steps, words, text, to, is_last }
    }

    /// Does what [`Change::apply_to`] does, and takes it down.
    pub(crate) fn apply(&mut self, change: &Change, document: &mut Document) {
        let (id, count) = (change.edits[0].id(), self.steps.len());
        let author = Some(PeerId::author_of(id.stream));
        for edit in &change.edits {
            let first = self.steps.len();
            let _garbage = apply_telling(document, edit, |position, deleted, inserted| {
                // Only a delete has several parts.
                match self.steps[first..].last_mut().filter(|last| last.position as usize == position) {
                    Some(last) => {
                        last.deleted += deleted.len() as u32;
                        self.words += deleted;
                    }
                    None => self.push(Some(id), author, position, deleted, inserted),
                }
            });
        }
        if self.steps.len() == count {
            self.push(Some(id), author, 0, "", "");
        }
    }

    /// Takes down how `new` differs from `old`. Ids say who wrote, and markers who deleted.
    pub(crate) fn replace(&mut self, old: &Document, new: &Document) {
        let (mut added, mut removed) = (0, 0);
        for Splice { mut position, deleted, inserted } in old.splices_to(new) {
            let range = position + removed - added..position + removed - added + deleted;
            let gone = old.slice(range.clone()).expect("a splice lies within the text");
            let (mut gone, mut inserted, start) = (gone.as_str(), inserted.as_str(), position);
            for (len, delete) in old.runs(range).into_iter().flat_map(|ids| deleters(new, ids)) {
                let author = delete.map(|delete| PeerId::author_of(delete.stream));
                self.push(None, author, position, take(&mut gone, len as usize), "");
            }
            for ids in new.runs(position..position + inserted.chars().count()) {
                let author = Some(PeerId::author_of(ids.start.stream));
                self.push(None, author, position, "", take(&mut inserted, ids.len as usize));
                position += ids.len as usize;
            }
            (added, removed) = (added + position - start, removed + deleted);
        }
    }

    pub(crate) fn end(self, base: &Document, to: Index, is_last: bool) -> Chapter {
        Chapter { text: base.text(), to, is_last, ..self }
    }

    fn push(&mut self, change: Option<Id>, author: Option<PeerId>, position: usize, deleted: &str, inserted: &str) {
        self.words.extend([deleted, inserted]);
        let [position, deleted, inserted] = [position, deleted.len(), inserted.len()].map(|count| count as u32);
        self.steps.push(Step { change, author, position, deleted, inserted });
    }
}

/// Takes so many code points off the front.
fn take<'a>(text: &mut &'a str, count: usize) -> &'a str {
    let (front, rest) = text.split_at(text.char_indices().nth(count).map_or(text.len(), |(at, _)| at));
    *text = rest;
    front
}

/// Where a peer's notes go.
pub type Sink = Box<dyn FnMut(Note) + Send>;

/// A burst of typing in one document.
#[derive(Clone, Copy)]
struct Burst {
    began: Time,
    last_key: Time,
}

/// Passes notes to the driver, if that wants them.
#[derive(Default)]
pub(crate) struct Chronicler {
    sink: Option<Sink>,
    /// By the documents' numbers.
    bursts: Vec<Option<Burst>>,
    /// A chapter has been told since the store's last flush, which began this generation.
    is_unflushed: bool,
    generation: u32,
    /// How many chapters have left their document empty.
    pub emptyings: u64,
}

impl Chronicler {
    pub fn attach(&mut self, sink: Sink) {
        self.sink = Some(sink);
    }

    pub fn follows(&self, doc: &Identity) -> bool {
        self.sink.is_some() && !is_hidden(doc)
    }

    pub fn tell(&mut self, note: Note) {
        self.emptyings += u64::from(matches!(&note, Note::Chapter(chapter) if chapter.text.is_empty()));
        self.is_unflushed |= matches!(note, Note::Chapter(_));
        if let Some(sink) = &mut self.sink {
            sink(note);
        }
    }

    /// After each commit.
    pub fn note_generation(&mut self, generation: u32) {
        if std::mem::replace(&mut self.generation, generation) != generation && std::mem::take(&mut self.is_unflushed) {
            self.tell(Note::Flushed);
        }
    }

    /// Reads the memory that [`Chronicler::note_change`] needs.
    pub fn prefetch(&self, doc: DocId) {
        std::hint::black_box(self.bursts.get(doc.0 as usize).copied());
    }

    /// For each change that is journalled.
    pub fn note_change(&mut self, now: Time, doc: DocId, identity: &Identity, change: &Change) {
        if !self.follows(identity) {
            return;
        }
        self.bursts.resize(self.bursts.len().max(doc.0 as usize + 1), None);
        let slot = &mut self.bursts[doc.0 as usize];
        let burst = slot.take().filter(|burst| now - burst.last_key < TYPING_PAUSE);
        let (ids, deleted) = (change.span(), change.targets().fold(0, |sum, ids| ids.len.saturating_add(sum)));
        if ids.len == 1 && (deleted == 1 || change.inserts()) {
            let goes_on = burst.filter(|burst| now - burst.began < LONGEST_BURST);
            *slot = Some(Burst { began: goes_on.map_or(now, |burst| burst.began), last_key: now });
            if goes_on.is_some() {
                return;
            }
        }
        let begins_version = deleted > if burst.is_some() { LARGE_DELETE } else { 1 };
        self.tell(Note::Arrived {
            doc: identity.text(),
            change: ids.start,
            begins_version,
            is_large_delete: deleted > LARGE_DELETE,
        });
    }

    /// Somebody has looked at the document, so what comes next must not pass for part of what they saw.
    pub fn end_burst(&mut self, doc: DocId) {
        self.bursts.get_mut(doc.0 as usize).into_iter().for_each(|burst| *burst = None);
    }
}
