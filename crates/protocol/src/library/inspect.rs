//! Questions about the library that change nothing that a client could see.

use super::Library;
use crate::api::{Listing, Rejection, Revision};
use crate::change::DocId;
use crate::identity::PeerId;
use driftline_text::{Document, Id, Span, Version};
use std::sync::Arc;

impl Library {
    /// Looks at the visible copy without keeping a view for it.
    fn look_at<T>(&mut self, doc: DocId, look: impl FnOnce(&Document) -> T) -> Result<T, Rejection> {
        match &self.entry(doc).view {
            Some(view) if view.shed.stuck => Err(Rejection::Damaged),
            Some(view) => Ok(look(&view.document)),
            None => self.visible_copy(doc).as_ref().map(look).ok_or(Rejection::Damaged),
        }
    }

    pub fn peek(&mut self, doc: DocId) -> Result<String, Rejection> {
        self.look_at(doc, Document::text)
    }

    pub fn position_of(&mut self, doc: DocId, id: Id) -> Option<usize> {
        let id = self.current_ids(id.into()).start;
        self.view(doc).ok()?.document.position_of(id)
    }

    pub fn stretches_of(&mut self, doc: DocId, ids: Span) -> Option<Vec<std::ops::Range<usize>>> {
        let ids = self.current_ids(ids);
        Some(self.view(doc).ok()?.document.stretches_of(ids))
    }

    pub fn authors(&mut self, doc: DocId) -> Result<Vec<(PeerId, usize)>, Rejection> {
        let by_stream = self.look_at(doc, Document::authors)?;
        let same_peer = by_stream.chunk_by(|a, b| PeerId::author_of(a.0) == PeerId::author_of(b.0));
        Ok(same_peer.map(|runs| (PeerId::author_of(runs[0].0), runs.iter().map(|run| run.1).sum())).collect())
    }

    pub fn is_watched(&self, doc: DocId) -> bool {
        self.entry(doc).watchers > 0
    }

    pub fn revision(&self, doc: DocId) -> Revision {
        self.entry(doc).revision
    }

    pub fn listing(&mut self, doc: DocId) -> Listing {
        let (entry, purged) = (self.entry(doc), self.purge_level(doc).index);
        let (revision, base) = (entry.revision, entry.base);
        let (live_bytes, markers) = match entry.measured {
            _ if entry.is_tidy() && !self.shows_old_copy(doc) && self.preview(doc).is_none() => {
                (base.live_bytes, base.markers)
            }
            Some((then, level, bytes, markers)) if then == revision && (level == purged || markers == 0) => {
                (bytes, markers)
            }
            _ => {
                let shed = entry.view.as_ref().map_or(0, |view| view.shed.markers);
                let measure = |document: &Document| (document.live_bytes() as u64, document.markers() + shed);
                let (bytes, markers) = self.look_at(doc, measure).unwrap_or((base.live_bytes, base.markers));
                let entry = self.entry_mut(doc);
                entry.measured = entry.view.is_none().then_some((revision, purged, bytes, markers));
                (bytes, markers)
            }
        };
        Listing { name: self.name(doc).clone(), live_bytes, markers, changed: self.entry(doc).changed }
    }

    /// Whether a read would include this edit.
    pub fn shows(&self, doc: DocId, ids: Span) -> bool {
        let ids = self.current_ids(ids);
        if self.shows_old_copy(doc) {
            return self.stranded[&doc].shows(ids);
        }
        self.holds(doc, ids) && !self.is_hidden(doc, ids) && !self.entry(doc).damaged
    }

    /// Every edit that the fleet's copy of this document includes, among those of other documents.
    pub fn shown_ids(&self, doc: DocId) -> Version {
        let mut ids = self.previews.get(&doc).map_or_else(|| self.have.clone(), |it| self.have.without(&it.hidden));
        ids.merge(&self.shown(doc).cut);
        ids
    }

    pub fn markers(&self) -> u64 {
        let in_view = |entry: &super::Entry| entry.view.as_ref().map_or(0, |view| view.markers());
        self.entries.iter().map(|entry| in_view(entry).max(entry.base.markers + entry.journal.deleted)).sum()
    }

    /// The text of all documents, each as of its last fold.
    pub fn folded_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.base.live_bytes).sum()
    }

    /// Each view's name, heap and live bytes.
    pub fn views(&self) -> impl Iterator<Item = (Arc<str>, usize, usize)> + '_ {
        self.viewed.iter().map(|&doc| self.entry(doc)).filter_map(|entry| {
            entry.view.as_ref().map(|view| (entry.name.clone(), view.heap_bytes(), view.document.live_bytes()))
        })
    }

    pub fn stranded_count(&self) -> usize {
        self.stranded.values().map(|stranded| stranded.changes).sum()
    }

    pub fn has_any_stranded_own(&self) -> bool {
        self.stranded.keys().any(|&doc| self.has_stranded_own(doc))
    }

    pub fn shows_any_old_copy(&self) -> bool {
        self.stranded.keys().any(|&doc| self.shows_old_copy(doc))
    }

    pub fn is_stranded(&self, ids: Span) -> bool {
        self.stranded.values().any(|stranded| stranded.ids.touches(ids))
    }
}
