//! Where stranded changes are kept: out of the journal, and with the *old copy* of the document that they were made on.
//!
//! This file only stores them. [`recovery`](crate::recovery) puts them here, and lets them go once this peer holds a live
//! copy of each, whoever issued it. Should that copy die too, it is stranded afresh from the journal. So a saved
//! change is always in one of the two places.

use super::catalog::Metadata;
use super::progress::Progress;
use crate::api::Cause;
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::store::{self, Damaged, Entries, Kind, Store};
use crate::time::Time;
use driftline_text::work::Step;
use driftline_text::{Document, Renumbering, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops;
use std::sync::Arc;

/// How true an old copy is to what the stranded changes were made on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fidelity {
    /// It is that very document.
    #[default]
    Exact,
    /// It was pieced together after damage, and changes may be missing from among them.
    Reconstructed,
    /// The same, but there was nothing true to put them on. It is never shown, and is at most a [`guide`].
    Missing,
}

/// How an old copy and its stranded changes came to be as they are. It is kept on disk with them.
#[derive(Default, Serialize, Deserialize)]
pub struct Provenance {
    /// Why they were stranded.
    pub cause: Cause,
    /// Those that the fleet was showing, as opposed to a vessel on its own.
    pub seen: Version,
    /// Whether damage has had a part in it.
    pub fidelity: Fidelity,
    /// Others' changes that a reconstructed copy leaves out, since they name what is missing.
    pub left_out: Version,
    /// Those that damage has taken out of a journal. Unless they have been claimed, no other version of them can live.
    pub journalled: Version,
    /// Some of the user's own stand at a guess in it.
    pub has_guesses: bool,
    /// The user sees the old copy even if none of them is its own. It has a shipmate's text, or some were withdrawn alive.
    /// Those may live on elsewhere and come back unreported, so they must not vanish meanwhile.
    pub must_show: bool,
    /// The user has seen some that may be issued again, and so goes on seeing the old copy too.
    pub will_be_back: bool,
    /// The other edits that the old copy holds, beyond those of its `level`.
    pub others: Version,
    /// The checkpoint that it holds in full. Its cut can be megabytes, so [`Progress`] keeps one for all old copies.
    pub level: Index,
    /// Further [`made_beside`] them, on their way to the disk.
    #[serde(skip)]
    pub beside: Vec<Change>,
}

impl Provenance {
    /// Gives every id in it its new name.
    pub fn renumber(&mut self, renumbering: &Renumbering) {
        for ids in [&mut self.seen, &mut self.others, &mut self.left_out] {
            *ids = renumbering.version(ids);
        }
    }

    /// Keeps the first cause that is more than a wait for another's edits.
    pub fn note_cause(&mut self, cause: Cause) {
        if self.cause == Cause::Waited {
            self.cause = cause;
        }
    }
}

/// An old copy as it goes to a shipmate.
pub struct SharedCopy {
    /// It holds all of `changes`.
    pub copy: Document,
    /// In the order in which it took them.
    pub changes: Vec<Change>,
    /// See [`Provenance::seen`].
    pub seen: Version,
}

/// Whose order of the text prevails when two shipmates' old copies are merged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    /// This peer's.
    Ours,
    /// The shipmate's.
    Theirs,
}

/// An old copy that has come from a shipmate.
pub struct ShipmatesCopy {
    /// Of this document.
    pub doc: DocId,
    /// As it was sent.
    pub copy: SharedCopy,
    /// By the link that it came on.
    pub precedence: Precedence,
}

/// Which of a document's stranded changes the fleet still lacks. There can be too many to work out at every poll.
#[derive(Clone)]
pub enum Outstanding {
    /// Something has happened since it was last worked out.
    Unknown,
    /// A copy of one of them is on its way here, and nothing is done until it has come.
    Arriving,
    /// These must be issued again. There may be none.
    Ids(Arc<Version>),
}

/// What stays in memory about one document's stranded changes.
pub struct StrandedDoc {
    /// Of all the changes.
    pub ids: Version,
    /// How many there are.
    pub changes: usize,
    /// As it is on disk.
    pub provenance: Provenance,
    /// When the old copy was made, or loaded.
    pub copied_at: Time,
    /// As recovery last found.
    pub outstanding: Outstanding,
}

impl StrandedDoc {
    /// Whether the old copy includes this edit.
    pub fn shows(&self, progress: &Progress, ids: Span) -> bool {
        let Provenance { fidelity, left_out, others, level, .. } = &self.provenance;
        let rest = Version::from_iter([ids]).without(&self.ids).without(others);
        let has_rest = rest.is_empty() || progress.cut(*level).is_some_and(|level| level.cut.includes(&rest));
        *fidelity != Fidelity::Missing && !left_out.touches(ids) && has_rest
    }

    /// Whether the old copy lacks edits that the fleet's copy has.
    pub fn is_behind(&self, progress: &Progress, meta: &Metadata) -> bool {
        meta.base.changed > self.provenance.level || meta.journal.goes_beyond(|tip| self.shows(progress, tip.into()))
    }

    /// An old copy with guesses in it is held back for as long as a neighbour may soon put them right.
    pub(super) fn is_fit_to_show(&self, env: &Env) -> bool {
        self.provenance.fidelity != Fidelity::Missing && !(self.provenance.has_guesses && env.has_just_started())
    }
}

/// In its slot it is followed by the changes that were [`made_beside`] the stranded ones.
#[derive(Serialize, Deserialize)]
struct OldCopy {
    snapshot: Vec<u8>,
    /// How many of the stranded changes it holds. The later ones were made on it.
    changes: usize,
    provenance: Provenance,
    /// Those that `snapshot` lacks. They name nothing that is stranded.
    #[serde(skip)]
    live: Vec<Change>,
}

impl OldCopy {
    fn try_load(store: &mut Store, doc: DocId) -> Result<Option<OldCopy>, Damaged> {
        let Some(bytes) = store.try_read(Kind::OldCopy.slot(doc.0))? else { return Ok(None) };
        let (mut old, mut rest) = postcard::take_from_bytes::<OldCopy>(&bytes).map_err(|_| Damaged)?;
        while !rest.is_empty() {
            let (change, after) = postcard::take_from_bytes::<Change>(rest).map_err(|_| Damaged)?;
            if old.provenance.others.covers(change.span()) {
                old.provenance.beside.push(change);
            } else {
                old.provenance.others.insert(change.span());
                old.live.push(change);
            }
            rest = after;
        }
        Ok(Some(old))
    }

    /// Damage fails the next commit.
    fn load(store: &mut Store, doc: DocId) -> Option<OldCopy> {
        OldCopy::try_load(store, doc).unwrap_or_else(|_| store.fail(store::damaged(Kind::OldCopy.slot(doc.0))))
    }

    fn save(self, store: &mut Store, doc: DocId) -> Provenance {
        let bytes = store::encode(&self);
        drop(self.snapshot);
        store.put(Kind::OldCopy.slot(doc.0), &bytes);
        self.provenance.beside.iter().for_each(|change| store.push(Kind::OldCopy.slot(doc.0), change));
        self.provenance
    }

    fn document(&self) -> Option<Document> {
        let mut document = Document::from_own_snapshot(&self.snapshot).ok()?;
        self.live.iter().for_each(|change| change.apply_to(&mut document));
        Some(document)
    }
}

/// The documents that have stranded changes.
#[derive(Default)]
pub struct Stranded {
    docs: BTreeMap<DocId, StrandedDoc>,
    /// Something has happened that may let some of them move on.
    is_disturbed: bool,
    /// Unless more of the ledger comes first, no claim is to be expected from then on, and old copies go to shipmates.
    pub council_silent_from: Time,
}

impl Stranded {
    /// At a start, given what could be read of the changes. Fails if anything is damaged, and then keeps what it can.
    pub(super) fn load(
        &mut self,
        env: &mut Env,
        doc: DocId,
        changes: &[Result<Change, Damaged>],
    ) -> Result<(), Damaged> {
        let Some(old) = OldCopy::try_load(&mut env.store, doc)? else {
            return if changes.is_empty() { Ok(()) } else { Err(Damaged) };
        };
        let sound = Vec::from_iter(changes.iter().flatten().cloned());
        self.insert(doc, &sound, old.provenance, env.now);
        if sound.len() == changes.len() && sound.len() >= old.changes { Ok(()) } else { Err(Damaged) }
    }

    /// Replaces the document's stranded changes and its old copy. `copy` holds all of `changes`.
    pub(super) fn save(
        &mut self,
        env: &mut Env,
        doc: DocId,
        copy: &Document,
        changes: &[Change],
        mut provenance: Provenance,
    ) {
        if provenance.fidelity == Fidelity::Exact {
            let mut known = Version::from_iter(changes.iter().map(Change::span));
            provenance.beside.extend(made_beside(&mut env.store, doc));
            provenance
                .beside
                .retain(|change| (!known.touches(change.span())).then(|| known.insert(change.span())).is_some());
            provenance.others.extend(provenance.beside.iter().map(Change::span));
        } else {
            provenance.beside.clear();
        }
        let old = OldCopy { snapshot: copy.snapshot_fast(), changes: changes.len(), provenance, live: Vec::new() };
        let (provenance, mut entries) = (old.save(&mut env.store, doc), Entries::default());
        changes.iter().for_each(|change| entries.push(&store::encode(change)));
        env.store.put_entries(Kind::Stranded.slot(doc.0), entries);
        self.insert(doc, changes, provenance, env.now);
    }

    fn insert(&mut self, doc: DocId, changes: &[Change], provenance: Provenance, copied_at: Time) {
        let (ids, changes) = (changes.iter().map(Change::span).collect(), changes.len());
        let provenance = Provenance { beside: Vec::new(), ..provenance };
        self.docs.insert(doc, StrandedDoc { ids, changes, provenance, copied_at, outstanding: Outstanding::Unknown });
        self.is_disturbed = true;
    }

    /// Adds a change that was made on the document's old copy.
    pub(super) fn push(&mut self, store: &mut Store, doc: DocId, change: &Change) {
        store.push(Kind::Stranded.slot(doc.0), change);
        let stranded = self.docs.get_mut(&doc).expect("it has an old copy");
        stranded.ids.insert(change.span());
        (stranded.changes, stranded.outstanding) = (stranded.changes + 1, Outstanding::Unknown);
    }

    /// Adds to the old copy alone a change that was made on it, and has gone into the journal.
    pub(super) fn push_live(&mut self, store: &mut Store, doc: DocId, change: &Change) {
        store.push(Kind::OldCopy.slot(doc.0), change);
        self.docs.get_mut(&doc).expect("it has an old copy").provenance.others.insert(change.span());
    }

    /// For a caller that is about to [`save`](Stranded::save) the document anew.
    pub(super) fn take_provenance(&mut self, doc: DocId) -> Provenance {
        self.docs.remove(&doc).map(|stranded| stranded.provenance).unwrap_or_default()
    }

    /// Lets go of the document's stranded changes and its old copy.
    pub(super) fn remove(&mut self, store: &mut Store, doc: DocId) {
        store.delete(Kind::Stranded.slot(doc.0));
        store.delete(Kind::OldCopy.slot(doc.0));
        self.docs.remove(&doc);
    }

    /// None if it has no stranded changes.
    pub fn get(&self, doc: DocId) -> Option<&StrandedDoc> {
        self.docs.get(&doc)
    }

    /// Whether it has an old copy.
    pub fn contains(&self, doc: DocId) -> bool {
        self.docs.contains_key(&doc)
    }

    /// Whether no document has.
    pub fn is_empty(&self) -> bool {
        self.docs.is_empty()
    }

    /// In order of their numbers.
    pub fn docs(&self) -> impl ExactSizeIterator<Item = DocId> + '_ {
        self.docs.keys().copied()
    }

    /// In the same order.
    pub fn iter(&self) -> impl Iterator<Item = &StrandedDoc> {
        self.docs.values()
    }

    /// How many changes are stranded in all.
    pub fn count(&self) -> usize {
        self.iter().map(|stranded| stranded.changes).sum()
    }

    /// Whether this change is stranded, in any document.
    pub fn touches(&self, ids: Span) -> bool {
        self.iter().inspect(|_| Step::Document.charge(1)).any(|stranded| stranded.ids.touches(ids))
    }

    /// It is kept until the document is next disturbed.
    pub(super) fn set_outstanding(&mut self, doc: DocId, outstanding: Outstanding) {
        self.docs.get_mut(&doc).expect("it has stranded changes").outstanding = outstanding;
    }

    /// The fleet's copy of this document has changed.
    pub(super) fn disturb(&mut self, doc: DocId) {
        if let Some(stranded) = self.docs.get_mut(&doc) {
            (stranded.outstanding, self.is_disturbed) = (Outstanding::Unknown, true);
        }
    }

    /// The ledger, or the checkpoint that is held, has moved on.
    pub(super) fn disturb_all(&mut self) {
        self.is_disturbed = !self.is_empty();
        self.docs.values_mut().for_each(|stranded| stranded.outstanding = Outstanding::Unknown);
    }

    /// Whether any has been disturbed since this was last asked.
    pub(super) fn take_disturbed(&mut self) -> bool {
        std::mem::take(&mut self.is_disturbed)
    }
}

impl ops::Index<DocId> for Stranded {
    type Output = StrandedDoc;

    fn index(&self, doc: DocId) -> &StrandedDoc {
        &self.docs[&doc]
    }
}

/// A document's stranded changes, in the order in which its old copy took them.
pub fn changes(store: &mut Store, doc: DocId) -> Vec<Change> {
    store.load_all(Kind::Stranded.slot(doc.0))
}

/// The same one at a time, but for the first `count`. Damage fails the next commit, and nothing is visited beyond it.
pub fn for_each_after(store: &mut Store, doc: DocId, mut count: usize, mut visit: impl FnMut(Change)) {
    store.for_each(Kind::Stranded.slot(doc.0), |change| match count.checked_sub(1) {
        Some(fewer) => count = fewer,
        None => visit(change),
    });
}

/// The old copy of a document that has one, with all its stranded changes. Damage fails the next commit.
pub fn old_copy(store: &mut Store, doc: DocId) -> Document {
    let slot = Kind::OldCopy.slot(doc.0);
    let old = OldCopy::load(store, doc).and_then(|old| Some((old.document()?, old.changes)));
    let Some((mut document, held)) = old else { return store.fail(store::damaged(slot)) };
    for_each_after(store, doc, held, |change| change.apply_to(&mut document));
    document
}

/// The old copy as it was saved, and the changes that were made on it since: the live ones, and the stranded.
pub(super) fn as_stored(store: &mut Store, doc: DocId) -> Option<(Document, [Vec<Change>; 2])> {
    let old = OldCopy::load(store, doc)?;
    let mut stranded = Vec::new();
    for_each_after(store, doc, old.changes, |change| stranded.push(change));
    Some((Document::from_own_snapshot(&old.snapshot).ok()?, [old.live, stranded]))
}

/// The old copy as it was saved, without the stranded changes that were made on it since. None if there is none to be read.
pub fn saved_old_copy(store: &mut Store, doc: DocId) -> Option<Document> {
    let old = OldCopy::try_load(store, doc).ok()??;
    old.document().filter(|_| old.provenance.fidelity != Fidelity::Missing)
}

/// The same, even if it is unfit to show. It says where an insert stood whose anchor is lost.
pub fn guide(store: &mut Store, doc: DocId) -> Document {
    OldCopy::try_load(store, doc).ok().flatten().and_then(|old| old.document()).unwrap_or_default()
}

/// The changes that were made on the old copy and went into the journal, as far as they can be read.
pub fn live_changes(store: &mut Store, doc: DocId) -> Vec<Change> {
    OldCopy::try_load(store, doc).ok().flatten().map(|old| old.live).unwrap_or_default()
}

/// This peer's own changes that are not stranded, and were made while its user saw some that are. One that changes sides is owed
/// a report, and the journal may have been compacted by then.
pub fn made_beside(store: &mut Store, doc: DocId) -> Vec<Change> {
    OldCopy::try_load(store, doc)
        .ok()
        .flatten()
        .map(|old| [old.provenance.beside, old.live].concat())
        .unwrap_or_default()
}
