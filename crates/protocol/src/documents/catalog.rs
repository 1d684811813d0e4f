//! What stays in memory about each document, whether or not anyone is using it.

use super::journal::Journal;
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::env::{DocEvent, Env};
use crate::identity::PeerId;
use crate::naming::{Identity, is_hidden};
use crate::store::{self, Kind, Room, Store};
use crate::time::{Time, Wall};
use driftline_text::Version;
use driftline_text::work::Step;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops;
use std::sync::Arc;

/// The kinds of slot that are numbered by document.
pub const DOCUMENT_SLOTS: [Kind; 9] = [
    Kind::Metadata,
    Kind::Base,
    Kind::Segments,
    Kind::Journal,
    Kind::Spent,
    Kind::Preview,
    Kind::Stranded,
    Kind::OldCopy,
    Kind::Unreported,
];

/// Whether a document is there, and can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Its name was only asked about, or mentioned by a neighbour. Nothing of it is on disk.
    Absent,
    /// As far as is known.
    Sound,
    /// Its base failed a checksum, and must come again from a neighbour. A start tries the base again.
    Damaged,
    /// Base and journal together may lack edits of checkpoint [`BaseInfo::changed`], so a whole base must come.
    Incomplete,
}

/// What to ask a neighbour for, if the document is sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetch {
    /// Whatever it lacks, in any form.
    Difference,
    /// The segments that it lacks, or else the whole base, because a preview was refused.
    NoPreview,
    /// The base with all its markers, because a delta did not fit, or a second preview was refused.
    WholeBase,
    /// That neighbour's whole base, even if it is no newer. The two differ, and a second peer agrees with that one.
    Replacement(PeerId),
}

/// What is known of a base without loading it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BaseInfo {
    /// It holds exactly the edits of this checkpoint's cut. Zero if there is no base.
    pub at: Index,
    /// If this peer was told to do without the base of `at`, the checkpoint of the older one that it still has.
    pub left_at: Option<Index>,
    /// It has taken no edits since this checkpoint.
    pub changed: Index,
    /// It has lost the markers of this checkpoint.
    pub purged: Index,
    /// Of its snapshot.
    pub bytes: u64,
    /// Of its text.
    pub live_bytes: u64,
    /// Deleted characters that it still keeps.
    pub markers: u64,
}

/// The size of a document that has no view, kept so that a listing need not load it again.
#[derive(Clone, Copy)]
pub struct Measurement {
    /// It holds for this revision only.
    pub revision: Revision,
    /// The checkpoint that the copy was purged to.
    pub purged: Index,
    /// Of its text.
    pub live_bytes: u64,
    /// Deleted characters that it still keeps.
    pub markers: u64,
}

/// One document's line in the [`Catalog`].
pub struct Metadata {
    /// Empty for a number that is not in use.
    pub identity: Identity,
    condition: Condition,
    /// What the next subscription asks for.
    pub fetch: Fetch,
    /// Saved with the name.
    pub base: BaseInfo,
    /// Whether its base is a root and [segments](super::segments). A start goes by whether their list is there.
    pub has_segments: bool,
    /// A checkpoint that base and journal together hold, by a neighbour's word. A start forgets it.
    pub told_level: Index,
    /// Worked out from the journal at each start.
    pub journal: Journal,
    /// Markers that a journal with many deletes is known to name long after it made them. Knowing spares a pass through it.
    pub(super) late_anchors: Version,
    /// Starts anywhere, so that one from before a restart is never mistaken for a current one.
    pub revision: Revision,
    /// [`Catalog::revisions`] when it got that one.
    revised_at: u64,
    /// When it was last edited, by this peer's wall clock.
    pub edited: Wall,
    /// What the disk is sure to say of that.
    pub(super) edited_on_disk: Wall,
    /// From the last listing.
    pub measured: Option<Measurement>,
    /// Since when it has held something that a purge could take.
    pub dirty_since: Time,
}

impl Metadata {
    /// Whether `base` was given out in the present run. Each run's revisions count up from a random 63-bit number.
    pub fn is_of_this_run(&self, base: Revision) -> bool {
        self.revision.0.wrapping_sub(base.0) <= u32::MAX.into()
    }

    /// Only the [`Catalog`] changes it.
    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether it has more than a name.
    pub fn exists(&self) -> bool {
        self.condition != Condition::Absent
    }

    /// Whether it cannot be read until a neighbour has sent a base.
    pub fn is_damaged(&self) -> bool {
        matches!(self.condition, Condition::Damaged | Condition::Incomplete)
    }

    /// Whether there is nothing to compact, and nothing that a later purge could take.
    pub fn is_clean(&self) -> bool {
        self.journal.bytes == 0 && self.base.purged >= self.base.changed && !self.has_segments
    }

    pub(super) fn set_base(&mut self, now: Time, base: BaseInfo) {
        if base.purged > self.base.purged {
            self.dirty_since = now;
        }
        self.base = base;
    }

    /// The newest checkpoint that it holds on its own account, whatever the other documents do.
    pub(super) fn own_level(&self) -> Index {
        self.base.at.max(self.told_level)
    }

    /// The oldest checkpoint at which a whole base fits beneath the journal.
    pub fn least_base(&self) -> Index {
        self.base.at.max(self.base.changed)
    }

    /// Its [`StoredMetadata`], as bytes.
    pub(super) fn encode(&self) -> Vec<u8> {
        let is_incomplete = self.condition == Condition::Incomplete;
        store::encode(&StoredMetadata {
            name: self.identity.text(),
            base: self.base,
            is_incomplete,
            was_unreadable: self.condition == Condition::Damaged,
            edited: self.edited,
        })
    }
}

/// The part of [`Metadata`] that is kept on disk.
#[derive(Serialize, Deserialize)]
pub struct StoredMetadata {
    pub(super) name: Arc<str>,
    base: BaseInfo,
    is_incomplete: bool,
    was_unreadable: bool,
    edited: Wall,
}

/// Every document's [`Metadata`], by number and by identity.
#[derive(Default)]
pub struct Catalog {
    pub(super) all: Vec<Metadata>,
    by_identity: FxHashMap<Identity, DocId>,
    /// Those that have been damaged since the start. Every poll asks, and there are seldom any.
    once_damaged: BTreeSet<DocId>,
    /// Those that have come to exist or ceased to, since the names last asked.
    come_or_gone: Vec<DocId>,
    /// How many the names have taken from those.
    taken: usize,
    revisions: u64,
}

impl Catalog {
    /// Lists the documents whose names can be read.
    pub(super) fn load(&mut self, env: &mut Env) {
        for doc in env.store.numbers(Kind::Metadata).into_iter().map(DocId) {
            if let Ok(Some(stored)) = env.store.try_load(Kind::Metadata.slot(doc.0)) {
                self.list(env, doc, stored);
            }
        }
        for doc in env.store.numbers(Kind::Segments).into_iter().map(DocId) {
            if self.is_listed(doc) {
                self[doc].has_segments = true;
            }
        }
    }

    /// Lists a document that was created after a commit which damage has taken. Only its name still counts.
    pub(super) fn list_orphan(&mut self, env: &mut Env, doc: DocId, stored: StoredMetadata) {
        if self.find(&stored.name).is_none() && env.store.try_read(Kind::Metadata.slot(doc.0)) == Ok(None) {
            self.list(env, doc, StoredMetadata { base: BaseInfo::default(), is_incomplete: false, ..stored });
            self.save(&mut env.store, doc);
        }
    }

    fn list(&mut self, env: &mut Env, doc: DocId, stored: StoredMetadata) {
        // Names that never came to exist leave gaps in the numbers.
        while self.all.len() <= doc.0 as usize {
            self.push(env, Identity::default());
        }
        let identity = Identity::recorded(stored.name);
        self.by_identity.insert(identity.clone(), doc);
        self.come_or_gone.push(doc);
        self.once_damaged.extend((stored.is_incomplete || stored.was_unreadable).then_some(doc));
        let meta = &mut self[doc];
        meta.condition = if stored.is_incomplete { Condition::Incomplete } else { Condition::Sound };
        (meta.identity, meta.base) = (identity, stored.base);
        (meta.edited, meta.edited_on_disk) = (stored.edited, stored.edited);
    }

    /// The number of this identity, whether or not such a document exists yet.
    pub(super) fn intern(&mut self, env: &mut Env, identity: &Identity) -> DocId {
        self.find(identity).unwrap_or_else(|| {
            let doc = DocId(self.all.len() as u32);
            self.by_identity.insert(identity.clone(), doc);
            self.push(env, identity.clone());
            doc
        })
    }

    fn push(&mut self, env: &mut Env, identity: Identity) {
        if self.all.len() == self.all.capacity() {
            // Doubling would waste 2 MB at 10,000 documents.
            self.all.reserve_exact(self.all.len() / 8 + 4);
        }
        self.all.push(Metadata {
            identity,
            condition: Condition::Absent,
            fetch: Fetch::Difference,
            base: BaseInfo::default(),
            has_segments: false,
            told_level: Index(0),
            journal: Journal::default(),
            late_anchors: Version::default(),
            revision: Revision(env.rng.random::<u64>() >> 1),
            revised_at: 0,
            edited: Wall::default(),
            edited_on_disk: Wall::default(),
            measured: None,
            dirty_since: env.now,
        });
    }

    /// The number of this identity, if it has one. The document may still be [`Condition::Absent`].
    pub fn find(&self, identity: &str) -> Option<DocId> {
        self.by_identity.get(identity).copied()
    }

    /// Whether a document with this identity exists.
    pub fn has(&self, identity: &str) -> bool {
        self.find(identity).is_some_and(|doc| self[doc].exists())
    }

    /// The documents that have come to exist, or ceased to, since the last call.
    pub(super) fn take_come_or_gone(&mut self) -> Vec<DocId> {
        self.taken += self.come_or_gone.len();
        std::mem::take(&mut self.come_or_gone)
    }

    /// How often a document has come to exist, or ceased to, since the start.
    pub fn turnover(&self) -> usize {
        self.taken + self.come_or_gone.len()
    }

    /// Moves a document on to its next revision.
    pub(super) fn revise(&mut self, doc: DocId) -> &Metadata {
        self.revisions += 1;
        let meta = &mut self.all[doc.0 as usize];
        (meta.revision.0, meta.revised_at) = (meta.revision.0 + 1, self.revisions);
        meta
    }

    /// How many all documents have had since the start.
    pub fn revisions(&self) -> u64 {
        self.revisions
    }

    /// The documents that have had a new revision since there were so many.
    pub fn revised_since(&self, revisions: u64) -> impl Iterator<Item = DocId> {
        self.docs_where(move |meta| meta.revised_at > revisions)
    }

    /// Takes any number, such as one read from a damaged disk.
    pub fn is_listed(&self, doc: DocId) -> bool {
        self.all.get(doc.0 as usize).is_some_and(Metadata::exists)
    }

    /// Whether the number is in use, though its document may be absent, as after its folder was dropped.
    pub fn has_number(&self, doc: DocId) -> bool {
        self.all.get(doc.0 as usize).is_some_and(|meta| !meta.identity.is_empty())
    }

    /// How many numbers have been given out.
    pub fn numbers(&self) -> usize {
        self.all.len()
    }

    /// In order of their numbers, including the absent.
    pub fn iter(&self) -> impl Iterator<Item = (DocId, &Metadata)> {
        Step::Document.charge(self.all.len());
        (0..).map(DocId).zip(&self.all)
    }

    /// Every document that exists.
    pub fn docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(Metadata::exists)
    }

    /// Those of them that are not hidden.
    pub fn ordinary_docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(|meta| meta.exists() && !is_hidden(&meta.identity))
    }

    /// In order of their numbers.
    pub fn docs_where(&self, test: impl Fn(&Metadata) -> bool) -> impl Iterator<Item = DocId> {
        self.iter().filter(move |(_, meta)| test(meta)).map(|(doc, _)| doc)
    }

    /// Whether any document is damaged.
    pub fn has_damage(&self) -> bool {
        self.once_damaged.iter().any(|&doc| self[doc].is_damaged())
    }

    /// Those that have been damaged since the start, or were at the stop before it.
    pub fn once_damaged(&self) -> impl Iterator<Item = DocId> {
        self.once_damaged.iter().copied()
    }

    /// Makes an absent document exist.
    pub fn create(&mut self, store: &mut Store, doc: DocId) {
        if !self[doc].exists() {
            self.save_as_sound(store, doc);
        }
    }

    /// For a document whose base has just been replaced or emptied.
    pub(super) fn save_as_sound(&mut self, store: &mut Store, doc: DocId) {
        self.come_or_gone.extend((!self[doc].exists()).then_some(doc));
        self[doc].condition = Condition::Sound;
        self.save(store, doc);
    }

    /// Its base cannot be read, so the neighbours are asked for one.
    pub(super) fn mark_damaged(&mut self, env: &mut Env, doc: DocId) {
        assert!(self[doc].exists(), "only a document that exists has a base");
        if !self[doc].is_damaged() {
            self[doc].condition = Condition::Damaged;
            self.once_damaged.insert(doc);
            // A read must not fail for lack of room.
            if env.store.room != Room::Spent {
                self.save(&mut env.store, doc);
            }
            env.counts.bump("damaged base");
            env.effects.raise(DocEvent::Retracted);
        }
    }

    /// From now on nobody is sent the journal as though it began before `level`, and nobody reads it by itself.
    pub(super) fn mark_incomplete(&mut self, store: &mut Store, doc: DocId, level: Index) {
        self.come_or_gone.extend((!self[doc].exists()).then_some(doc));
        self.once_damaged.insert(doc);
        let meta = &mut self[doc];
        (meta.condition, meta.base.changed) = (Condition::Incomplete, meta.base.changed.max(level));
        self.save(store, doc);
    }

    /// The caller deletes its slots.
    pub(super) fn mark_absent(&mut self, doc: DocId) {
        let meta = &mut self[doc];
        assert!(meta.base.at == Index(0) && meta.journal.is_empty(), "only an empty document ceases to exist");
        meta.condition = Condition::Absent;
        self.come_or_gone.push(doc);
    }

    fn save(&self, store: &mut Store, doc: DocId) {
        store.put(Kind::Metadata.slot(doc.0), &self[doc].encode());
    }

    pub(super) fn check_invariants(&self) {
        for (doc, meta) in self.iter() {
            let base = meta.base;
            assert!(
                meta.identity.is_empty() || self.find(&meta.identity) == Some(doc),
                "a name leads to another document"
            );
            assert!(meta.exists() || (base.at == Index(0) && meta.journal.is_empty()), "an absent document has text");
            assert!(meta.is_damaged() || base.changed.max(base.purged) <= base.at, "a base is ahead of its checkpoint");
        }
    }
}

impl ops::Index<DocId> for Catalog {
    type Output = Metadata;

    fn index(&self, doc: DocId) -> &Metadata {
        &self.all[doc.0 as usize]
    }
}

impl ops::IndexMut<DocId> for Catalog {
    fn index_mut(&mut self, doc: DocId) -> &mut Metadata {
        &mut self.all[doc.0 as usize]
    }
}
