//! Previews: the visible text first, and its markers after.
//!
//! After a long absence, most of a busy document's net change is markers for text that came and went meanwhile. A
//! preview is the sender's base without those. It is a true state of the document and safe to edit, but it is kept
//! beside the base and never counts as holding a checkpoint, so nothing about cleanup rests on it.

use super::journal;
use crate::change::{Change, DocId, Index};
use crate::env::{DocEvent, Effects};
use crate::ledger::{Checkpoint, StoredCheckpoint};
use crate::store::{self, Damaged, Kind, Store};
use driftline_text::{Document, Edit, Span, Splice, Version};
use std::collections::BTreeMap;

/// What stays in memory about one preview.
pub struct Preview {
    /// The checkpoint whose text it shows.
    pub at: Checkpoint,
    /// Base and journal are known to hold this checkpoint.
    pub since: Index,
    /// Journalled changes that need the markers before they can be shown.
    pub hidden: Version,
    /// The journal has been applied to it since it was read or saved. Until then, `hidden` is empty whatever it hides.
    pub(super) is_examined: bool,
    /// The links have heard that there are some.
    has_told: bool,
    /// Stranded changes wait for its markers.
    is_urgent: bool,
}

/// The documents that show a preview in place of their base.
#[derive(Default)]
pub struct Previews(BTreeMap<DocId, Preview>);

impl Previews {
    /// At a start. One that is damaged is dropped, and the journal may rest on it.
    pub(super) fn load(&mut self, store: &mut Store, doc: DocId) -> Result<(), Damaged> {
        let stored = store.try_load::<(StoredCheckpoint, Index)>(Kind::Preview.slot(doc.0));
        let stored = stored.and_then(|it| it.map(|(at, since)| Ok((at.load(store)?, since))).transpose());
        let stored = stored.inspect_err(|_| self.remove(store, doc))?;
        stored.into_iter().for_each(|(at, since)| self.insert(doc, at, since));
        Ok(())
    }

    /// In place of any earlier one.
    pub(super) fn save(&mut self, store: &mut Store, doc: DocId, text: &Document, at: &Checkpoint, since: Index) {
        let since = self.get(doc).map_or(since, |earlier| earlier.since.max(since));
        let stored = StoredCheckpoint::new(store, at);
        store.save(Kind::Preview.slot(doc.0), &(stored, since, text.snapshot_fast()));
        self.insert(doc, at.clone(), since);
    }

    fn insert(&mut self, doc: DocId, at: Checkpoint, since: Index) {
        self.0.insert(
            doc,
            Preview { at, since, hidden: Version::default(), is_examined: false, has_told: false, is_urgent: false },
        );
    }

    /// From memory and from the store.
    pub(super) fn remove(&mut self, store: &mut Store, doc: DocId) {
        self.0.remove(&doc);
        store.delete(Kind::Preview.slot(doc.0));
    }

    /// For a document whose base has reached this checkpoint. Only a newer preview stays.
    pub(super) fn remove_up_to(&mut self, store: &mut Store, doc: DocId, checkpoint: Index) {
        if self.at(doc).is_some_and(|at| at.index <= checkpoint) {
            self.remove(store, doc);
        }
    }

    /// None if the document shows its base.
    pub fn get(&self, doc: DocId) -> Option<&Preview> {
        self.0.get(&doc)
    }

    pub(super) fn get_mut(&mut self, doc: DocId) -> Option<&mut Preview> {
        self.0.get_mut(&doc)
    }

    /// The checkpoint that the document's preview shows, if it has one.
    pub fn at(&self, doc: DocId) -> Option<&Checkpoint> {
        self.get(doc).map(|preview| &preview.at)
    }

    /// In order of their documents' numbers.
    pub fn iter(&self) -> impl Iterator<Item = (DocId, &Preview)> {
        self.0.iter().map(|(&doc, preview)| (doc, preview))
    }

    /// The documents whose previews hide changes.
    pub fn hiding(&self) -> impl Iterator<Item = DocId> + '_ {
        self.iter().filter(|(_, preview)| !preview.hidden.is_empty()).map(|(doc, _)| doc)
    }

    /// Whether this journalled change waits for a marker.
    pub fn hides(&self, doc: DocId, ids: Span) -> bool {
        self.get(doc).is_some_and(|preview| preview.hidden.touches(ids))
    }

    /// The documents whose markers should not wait until nothing else is owed.
    pub fn urgent(&self) -> impl Iterator<Item = DocId> + '_ {
        self.iter().filter(|(_, preview)| preview.is_urgent).map(|(doc, _)| doc)
    }

    /// Has the parent send this preview's markers now. Does nothing if there is no preview.
    pub(super) fn hurry(&mut self, effects: &mut Effects, doc: DocId) {
        if let Some(preview) = self.get_mut(doc).filter(|preview| !preview.is_urgent) {
            preview.is_urgent = true;
            effects.raise(DocEvent::NeedsMarkers(doc));
        }
    }

    /// One hidden change soon hides all that follow, so a newer preview is worth asking for.
    pub(super) fn tell_if_hiding(&mut self, effects: &mut Effects, doc: DocId) {
        if let Some(preview) = self.get_mut(doc).filter(|preview| !preview.has_told && !preview.hidden.is_empty()) {
            preview.has_told = true;
            effects.raise(DocEvent::Hiding(doc));
        }
    }
}

/// The text of a preview that exists, without the journal.
pub fn load(store: &mut Store, doc: DocId) -> Document {
    let slot = Kind::Preview.slot(doc.0);
    let stored = store.load::<(StoredCheckpoint, Index, Vec<u8>)>(slot);
    let preview = stored.and_then(|(.., bytes)| Document::from_own_snapshot(&bytes).ok());
    preview.unwrap_or_else(|| store.fail(store::damaged(slot)))
}

/// Applies the journal to a preview of checkpoint `at`. Returns the ids of the changes that stay hidden.
pub fn apply_journal(store: &mut Store, doc: DocId, preview: &mut Document, at: &Checkpoint) -> Version {
    let mut hidden = Version::default();
    let apply_one = |change| apply(preview, &change, &mut hidden, &mut Vec::new());
    journal::for_each(store, doc, |span| !at.cut.covers(span), apply_one);
    hidden
}

/// The characters of checkpoint `at` that journalled changes are anchored at, and that this preview of it lacks.
pub fn missing_anchors(store: &mut Store, doc: DocId, preview: &Document, at: &Checkpoint) -> Version {
    let mut missing = Version::default();
    let note_anchors = |change: Change| {
        let anchors = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. })).flat_map(Edit::names);
        missing.extend(anchors.filter(|&anchor| at.cut.covers(anchor) && preview.position_of(anchor.start).is_none()));
    };
    journal::for_each(store, doc, |span| !at.cut.covers(span), note_anchors);
    missing
}

/// Applies a change to a preview, unless its anchor is among the missing markers: then it stays `hidden` until they come.
pub(super) fn apply(preview: &mut Document, change: &Change, hidden: &mut Version, splices: &mut Vec<Splice>) {
    if !change.hide_unless_it_fits(preview, hidden) {
        for edit in &change.edits {
            let _garbage = preview.apply_reporting(edit, splices);
        }
    }
}
