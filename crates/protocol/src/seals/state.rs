//! All that a peer keeps about seals.

use super::author::Author;
use super::line;
use super::notes::Note;
use super::reader::{Reader, sealed_docs};
use super::review::Reviews;
use super::stand_in::StandIn;
use crate::change::{Change, DocId};
use crate::documents::Documents;
use crate::env::{DocEvent, Env};
use crate::identity::PeerId;
use crate::naming::sealed_by;
use crate::store::Store;
use crate::time::Time;
use driftline_text::Edit;
use std::ops::Range;
use std::time::Duration;

/// Long enough for the fleet to notice that its original is running too.
const COPY_KEEPS_QUIET: Duration = Duration::from_secs(600);
const LONGEST_STALL: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct Seals {
    pub author: Author,
    pub reviews: Reviews,
    pub stand_in: StandIn,
    pub reader: Reader,
    /// When this peer last reached a majority of the voters.
    last_contact: Option<Time>,
    was_cut_off: bool,
    /// When any document's seals last changed.
    last_change: Time,
}

impl Seals {
    /// A disk that `may_be_old` is a copy or a backup.
    pub fn open(env: &mut Env, documents: &Documents, may_be_old: bool) -> Seals {
        let first = if may_be_old { env.now + COPY_KEEPS_QUIET } else { env.now };
        let mut reviews = Reviews::default();
        sealed_docs(documents).into_iter().for_each(|doc| reviews.note_start(env, documents, doc, first));
        let author = Author::open(env, may_be_old);
        author
            .kept
            .with_dormant()
            .filter(|&doc| documents.catalog.is_listed(doc))
            .for_each(|doc| reviews.note(doc, first));
        Seals { author, reviews, ..Seals::default() }
    }

    pub fn deadline(&self) -> Time {
        self.author.deadline().min(self.reviews.deadline()).min(self.stand_in.deadline())
    }

    /// Whether this peer, which `is_cut_off` or not, has been so for longer than a link stalls. One that has slept through that
    /// time and wakes in contact is away for this one call, so that its pending edits are late.
    pub fn is_away(&mut self, now: Time, is_cut_off: bool) -> bool {
        let has_been_away = std::mem::replace(&mut self.was_cut_off, is_cut_off) && self.was_away(now);
        self.last_contact = if is_cut_off { self.last_contact } else { Some(now) };
        has_been_away || self.was_away(now)
    }

    /// The same, by the contact that it last had.
    pub fn was_away(&self, now: Time) -> bool {
        self.last_contact.is_none_or(|at| at + LONGEST_STALL <= now)
    }

    /// The time in which seals have gone on changing, since anything else last did. It is usually empty.
    pub fn alone(&self) -> Range<Time> {
        self.reviews.last_edit.unwrap_or_default()..self.last_change
    }

    /// The document has been given up, with its companion.
    pub fn forget(&mut self, store: &mut Store, doc: DocId) {
        self.put_aside(store, doc);
        self.author.kept.forget_all(store, doc);
    }

    /// Its folder has been dropped. This peer's wordings stay, for it may be added again before a rival has come.
    pub fn put_aside(&mut self, store: &mut Store, doc: DocId) {
        self.author.forget(store, doc);
        self.reviews.forget(doc);
    }

    /// Must hear of every event.
    pub fn note(&mut self, documents: &Documents, now: Time, event: &DocEvent) {
        let (doc, change) = match event {
            DocEvent::Change(doc, change) => (*doc, Some(change)),
            DocEvent::Base(doc, _) => (*doc, None),
            _ => return,
        };
        let Some(doc) = sealed_by(documents.identity(doc)).and_then(|identity| documents.catalog.find(identity)) else {
            self.stand_in.note(now);
            self.reviews.note_edit(now);
            return self.author.note(documents, now, doc, change);
        };
        self.last_change = now;
        let is_own = change.is_some_and(|change| Some(PeerId::author_of(change.span().start.stream)) == documents.me());
        let adds_notes = |edit: &Edit| matches!(edit, Edit::Insert { text, .. } if Note::begins(text));
        if change.is_some_and(|change| change.edits.iter().all(adds_notes)) {
            return;
        }
        if is_own || self.author.kept.has_after(doc, Default::default()) {
            match change {
                Some(change) if !is_own && !self.may_have_crossed(doc, change) => self.reviews.note_routine(doc, now),
                _ => self.reviews.note(doc, now),
            }
        }
    }

    /// Whether this `change` to the companion of `doc` adds a seal whose author may not have seen all of this peer's edits there.
    fn may_have_crossed(&self, doc: DocId, change: &Change) -> bool {
        let is_rival = |line: &str| line::read(line).is_none_or(|seal| self.author.kept.has_after(doc, seal.seen));
        let adds_one = |edit: &Edit| match edit {
            Edit::Insert { text, .. } => text.split_terminator('\n').any(|line| !Note::begins(line) && is_rival(line)),
            Edit::Delete { .. } => false,
        };
        self.author.has_pending(doc) || change.edits.iter().any(adds_one)
    }
}
