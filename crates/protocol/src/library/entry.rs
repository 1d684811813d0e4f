//! The catalogue: what stays in memory about each document, whether or not anyone is using it.

use super::journal::Journal;
use super::salvage::Orphans;
use super::view::View;
use super::{Library, News};
use crate::api::Revision;
use crate::change::{DocId, Index, MAX_NAME_BYTES};
use crate::codec::JournalWriter;
use crate::store::{self, Kind};
use crate::time::{Time, Wall};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What is known of a base without loading it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BaseFacts {
    /// It holds exactly the edits of this checkpoint's cut. Zero if there is no base.
    pub at: Index,
    /// It has taken no edits since this checkpoint.
    pub changed: Index,
    /// It has lost the markers of this checkpoint.
    pub purged: Index,
    pub bytes: u64,
    pub live_bytes: u64,
    pub markers: u64,
    /// Base and journal together may lack edits of checkpoint `changed`, so a whole base must come from a neighbour.
    pub is_incomplete: bool,
}

pub struct Entry {
    pub name: Arc<str>,
    /// False for a name that was only asked about, or mentioned by a neighbour.
    pub exists: bool,
    pub base: BaseFacts,
    /// The base failed its checksum or is incomplete, and must come again from a neighbour.
    pub damaged: bool,
    /// The base must come whole, with its markers: a preview would have hidden a change that was shown, or a delta did not fit.
    pub needs_markers: bool,
    pub journal: Journal,
    pub view: Option<Box<View>>,
    /// Starts anywhere, so that one from before a restart is never mistaken for a current one.
    pub revision: Revision,
    /// When it was last edited, and what the disk is sure to say of that.
    pub changed: Wall,
    pub changed_on_disk: Wall,
    /// Its live bytes and markers, as of that revision and that purge.
    pub measured: Option<(Revision, Index, u64, u64)>,
    pub watchers: u32,
    /// How many users, and how many neighbours further from the root, want it before other documents.
    pub wanted: u32,
    /// How many changes have come from the rest of the fleet lately. It stands still while no checkpoint comes.
    pub heat: u32,
    /// Since when it has held something that a purge could take.
    pub untidy_since: Time,
}

impl Entry {
    /// Whether there is nothing to fold, and nothing that a later purge could take.
    pub fn is_tidy(&self) -> bool {
        self.journal.bytes == 0 && self.base.purged >= self.base.changed
    }
}

pub fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control)
}

impl Library {
    pub(super) fn load_entries(&mut self, orphans: &Orphans) {
        for number in self.store.numbers(Kind::Entry) {
            if let Ok(Some((name, base, changed))) = self.store.try_load(Kind::Entry.slot(number)) {
                self.list(DocId(number), name, base, changed);
            }
        }
        for (number, (name, _, changed)) in orphans.values::<(String, BaseFacts, Wall)>(Kind::Entry) {
            // It was created after a commit that is lost, so only its name still counts.
            if self.find(&name).is_none() && self.store.try_read(Kind::Entry.slot(number)) == Ok(None) {
                self.list(DocId(number), name, BaseFacts::default(), changed);
                self.store.put(Kind::Entry.slot(number), &self.entry_record(DocId(number)));
            }
        }
    }

    fn list(&mut self, doc: DocId, name: String, base: BaseFacts, changed: Wall) {
        // Names that never came to exist leave gaps in the numbers.
        while self.entries.len() <= doc.0 as usize {
            self.push_entry("".into());
        }
        let entry = &mut self.entries[doc.0 as usize];
        (entry.name, entry.exists, entry.base, entry.changed) = (name.into(), true, base, changed);
        (entry.damaged, entry.changed_on_disk) = (base.is_incomplete, changed);
        self.by_name.insert(entry.name.clone(), doc);
    }

    /// The number of this name, whether or not such a document exists yet.
    pub fn intern(&mut self, name: &str) -> DocId {
        self.find(name).unwrap_or_else(|| {
            let (name, doc) = (Arc::<str>::from(name), DocId(self.entries.len() as u32));
            self.by_name.insert(name.clone(), doc);
            self.push_entry(name);
            doc
        })
    }

    pub fn find(&self, name: &str) -> Option<DocId> {
        self.by_name.get(name).copied()
    }

    pub fn name(&self, doc: DocId) -> &Arc<str> {
        &self.entry(doc).name
    }

    /// Every document that exists.
    pub fn docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(|entry| entry.exists)
    }

    pub fn wanted_docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(|entry| entry.wanted > 0)
    }

    pub fn damaged_docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(|entry| entry.damaged)
    }

    pub fn is_damaged(&self, doc: DocId) -> bool {
        self.entry(doc).damaged
    }

    /// The documents that only a whole base will do for.
    pub fn lost_docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.docs_where(|entry| entry.damaged || entry.needs_markers)
    }

    /// Adds or takes away one reason to fetch this document before others.
    pub fn want(&mut self, doc: DocId, wanted: bool) {
        let count = &mut self.entry_mut(doc).wanted;
        let before = *count > 0;
        *count = if wanted { *count + 1 } else { count.saturating_sub(1) };
        if before != (*count > 0) {
            self.news.push(News::Wanted(doc, wanted));
        }
    }

    pub fn heat(&self, doc: DocId) -> u32 {
        self.entry(doc).heat
    }

    pub fn warm(&mut self, doc: DocId) {
        let heat = &mut self.entry_mut(doc).heat;
        *heat = heat.saturating_add(1);
    }

    pub(super) fn cool(&mut self) {
        for entry in &mut self.entries {
            entry.heat -= entry.heat.div_ceil(8);
            // What is typed from now on has a newer basis, and could not lean on its seats.
            entry.journal.writer = JournalWriter::default();
        }
    }

    pub(super) fn docs_where(&self, test: impl Fn(&Entry) -> bool) -> impl Iterator<Item = DocId> {
        (0..).zip(&self.entries).filter(move |(_, entry)| test(entry)).map(|(number, _)| DocId(number))
    }

    /// False at a start if its entry is damaged.
    pub(super) fn is_listed(&self, doc: DocId) -> bool {
        self.entries.get(doc.0 as usize).is_some_and(|entry| entry.exists)
    }

    pub(super) fn entry(&self, doc: DocId) -> &Entry {
        &self.entries[doc.0 as usize]
    }

    pub(super) fn entry_mut(&mut self, doc: DocId) -> &mut Entry {
        &mut self.entries[doc.0 as usize]
    }

    pub(super) fn ensure_exists(&mut self, doc: DocId) {
        if !std::mem::replace(&mut self.entry_mut(doc).exists, true) {
            self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
        }
    }

    /// A document exists by its changes. If a revoked peer made them all, it goes with them, as the fleet never had it.
    pub(super) fn forget_if_unwritten(&mut self, doc: DocId) {
        let entry = self.entry(doc);
        if entry.base.at == Index(0) && entry.journal.tips.is_empty() && self.is_whole(doc) {
            self.entry_mut(doc).exists = false;
            self.delete_slots(doc);
        }
    }

    pub(super) fn entry_record(&self, doc: DocId) -> Vec<u8> {
        let entry = self.entry(doc);
        store::encode(&(&*entry.name, entry.base, entry.changed))
    }

    fn push_entry(&mut self, name: Arc<str>) {
        self.entries.push(Entry {
            name,
            exists: false,
            base: BaseFacts::default(),
            damaged: false,
            needs_markers: false,
            journal: Journal::default(),
            view: None,
            revision: Revision(self.rng.random::<u64>() >> 1),
            changed: Wall::default(),
            changed_on_disk: Wall::default(),
            measured: None,
            watchers: 0,
            wanted: 0,
            heat: 0,
            untidy_since: self.now,
        });
    }
}
