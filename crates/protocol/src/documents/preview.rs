//! Previews: the visible text first, and its markers after.
//!
//! After a long absence, most of a busy document's net change is markers for text that came and went meanwhile. A
//! preview is the sender's base without those. It is a true state of the document and safe to edit, and it has every delete
//! of its checkpoint. So the peer may acknowledge that. The markers matter only to a late edit that names one, and they
//! follow at leisure. If every member acknowledges meanwhile, they never need to.

use super::journal;
use super::manifest::{Keep, Query};
use crate::change::{Change, DocId, Index};
use crate::env::{DocEvent, Effects};
use crate::ledger::Checkpoint;
use crate::store::{self, Damaged, Kind, Store};
use driftline_text::{Document, Edit, Span, Splice, Version};
use std::collections::BTreeMap;

/// What stays in memory about one preview.
pub struct Preview {
    /// The checkpoint whose text it shows.
    pub at: Checkpoint,
    /// The document's level when its first preview came. Only a newer base raises that.
    pub(super) since: Checkpoint,
    /// Journalled changes that need the markers before they can be shown.
    pub hidden: Version,
    /// The links have heard that there are some.
    has_told: bool,
}

/// The documents that show a preview in place of their base.
#[derive(Default)]
pub struct Previews(BTreeMap<DocId, Preview>);

impl Previews {
    /// At a start. One that is damaged is dropped, and the journal may rest on it.
    pub fn load(&mut self, store: &mut Store, doc: DocId) -> Result<(), Damaged> {
        let stored = store.try_load(Kind::Preview.slot(doc.0)).inspect_err(|_| self.remove(store, doc))?;
        stored.into_iter().for_each(|(at, since)| self.insert(doc, at, since));
        Ok(())
    }

    /// In place of any earlier one.
    pub fn save(&mut self, store: &mut Store, doc: DocId, text: &Document, at: &Checkpoint, since: Checkpoint) {
        store.save(Kind::Preview.slot(doc.0), &(at, &since, text.snapshot_fast()));
        self.insert(doc, at.clone(), since);
    }

    fn insert(&mut self, doc: DocId, at: Checkpoint, since: Checkpoint) {
        self.0.insert(doc, Preview { at, since, hidden: Version::default(), has_told: false });
    }

    /// From memory and from the store.
    pub fn remove(&mut self, store: &mut Store, doc: DocId) {
        self.0.remove(&doc);
        store.delete(Kind::Preview.slot(doc.0));
    }

    /// For a document whose base has reached this checkpoint. Only a newer preview stays.
    pub fn remove_up_to(&mut self, store: &mut Store, doc: DocId, checkpoint: Index) {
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

    /// One hidden change soon hides all that follow, so a newer preview is worth asking for.
    pub fn tell_if_hiding(&mut self, effects: &mut Effects, doc: DocId) {
        if let Some(preview) = self.get_mut(doc).filter(|preview| !preview.has_told && !preview.hidden.is_empty()) {
            preview.has_told = true;
            effects.raise(DocEvent::Hiding(doc));
        }
    }
}

/// The text of a preview that exists, without the journal.
pub fn load(store: &mut Store, doc: DocId) -> Document {
    let slot = Kind::Preview.slot(doc.0);
    let stored = store.load::<(Checkpoint, Checkpoint, Vec<u8>)>(slot);
    let preview = stored.and_then(|(.., bytes)| Document::from_own_snapshot(&bytes).ok());
    preview.unwrap_or_else(|| store.fail(store::damaged(slot)))
}

/// A preview of checkpoint `at` with the journal, and the ids of the changes that stay hidden.
///
/// A long journal goes on by its summaries, unless it names a marker that is missing.
pub fn with_journal(
    store: &mut Store,
    doc: DocId,
    mut preview: Document,
    at: &Checkpoint,
    keep: Keep,
) -> (Document, Version) {
    let mut hidden = Version::default();
    if journal::parts(store, doc).is_ok_and(|parts| !parts.parts().is_empty())
        && has_every_anchor(store, doc, &preview, at)
    {
        let net = journal::net_change(store, doc, Query { keep, known: Some(&at.cut), within: None });
        if let Some(copy) = preview.has_all(&net.anchors()).then(|| preview.clone().with_segment(net).ok()).flatten() {
            return (copy, hidden);
        }
    }
    let apply_one = |change| apply(&mut preview, &change, &mut hidden, &mut Vec::new());
    journal::for_each(store, doc, |span| !at.cut.covers(span), apply_one);
    (preview, hidden)
}

/// The summaries cannot tell: they forget the anchors of text that came and went. If they showed what follows such text,
/// it would vanish again once a later change is hidden.
fn has_every_anchor(store: &mut Store, doc: DocId, preview: &Document, at: &Checkpoint) -> bool {
    let mut has_all = true;
    let is_missing = |anchor: Span| at.cut.covers(anchor) && preview.position_of(anchor.start).is_none();
    let check = |change: Change| {
        let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
        has_all &= !inserts.flat_map(Edit::names).any(is_missing);
    };
    // Only a change that is older than the preview can name one of its markers.
    journal::for_each_in(store, doc, |part| part.basis < at.index, |span| !at.cut.covers(span), check);
    has_all
}

/// Applies a change to a preview, unless its anchor is among the missing markers: then it stays `hidden` until they come.
pub(super) fn apply(preview: &mut Document, change: &Change, hidden: &mut Version, splices: &mut Vec<Splice>) {
    let span = change.span();
    let made_here = |named: Span| named.start.stream == span.start.stream && named.start >= span.start;
    let can_apply = |edit: &Edit| match edit {
        Edit::Insert { anchor, .. } => {
            anchor.is_none_or(|id| made_here(id.into()) || preview.position_of(id).is_some())
        }
        Edit::Delete { .. } => !edit.names().any(|target| hidden.touches(target)),
    };
    if !hidden.has_stream(span.start.stream) && change.edits.iter().all(can_apply) {
        for edit in &change.edits {
            let _garbage = preview.apply_reporting(edit, splices);
        }
    } else {
        hidden.insert(span);
    }
}
