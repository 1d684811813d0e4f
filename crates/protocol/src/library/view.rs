//! Views: the documents that someone is reading or editing, ready in memory.

use super::Library;
use super::base::apply;
use super::preview::apply_to_preview;
use super::shed::Shed;
use crate::api::{Output, Rejection, Revision};
use crate::change::{Change, DocId, Index};
use crate::time::Time;
use driftline_text::{Document, PurgeCursor, Span, Splice};
use std::collections::VecDeque;

/// How many splices back a client's `base` may lie: most of a minute on the busiest documents.
const HISTORY_SPLICES: usize = 2048;
/// Views that have shed their markers are far dearer to build again, and have this many budgets of their own.
const SHED_BUDGETS: usize = 2;

/// A [`Splice`] without its text.
#[derive(Clone, Copy)]
pub struct Shift {
    pub position: u32,
    pub deleted: u32,
    pub inserted: u32,
    /// What it deleted may stand elsewhere now, or come back: it was withdrawn, or issued again.
    pub displaces: bool,
}

pub struct View {
    pub document: Document,
    /// How the text has moved lately, each shift with the revision that it led away from.
    history: VecDeque<(Revision, Shift)>,
    /// The oldest revision that `history` reaches back to.
    oldest: Revision,
    pub used: Time,
    /// Its heap when that was last counted, which takes a walk over the document.
    pub weight: usize,
    /// The checkpoint that it was last purged to, and when.
    pub purged: (Index, Time),
    pub purging: Option<PurgeCursor>,
    pub shed: Shed,
}

impl View {
    /// None if it is not a revision that this view remembers.
    pub fn shifts_since(&self, base: Revision, current: Revision) -> Option<Vec<Shift>> {
        let since = self.history.iter().filter(|(revision, _)| revision.0 >= base.0);
        (self.oldest.0..=current.0).contains(&base.0).then(|| since.map(|&(_, shift)| shift).collect())
    }

    /// Those that it has shed are still kept, in the base.
    pub fn markers(&self) -> u64 {
        self.document.markers() + self.shed.markers
    }

    /// Returns what that does to its text.
    pub fn replace(&mut self, document: Document) -> Vec<Splice> {
        let splices = self.document.splices_to(&document);
        (self.weight, self.document) = (document.heap_bytes(), document);
        (self.purging, self.shed) = (None, Shed::default());
        splices
    }

    pub fn heap_bytes(&self) -> usize {
        self.document.heap_bytes() + self.history.capacity() * size_of::<(Revision, Shift)>()
    }

    fn remember(&mut self, from: Revision, splice: &Splice) {
        if self.history.len() == HISTORY_SPLICES
            && let Some((forgotten, _)) = self.history.pop_front()
        {
            self.oldest = Revision(forgotten.0 + 1);
        }
        let [position, deleted, inserted] =
            [splice.position, splice.deleted, splice.inserted.chars().count()].map(|count| count as u32);
        self.history.push_back((from, Shift { position, deleted, inserted, displaces: false }));
    }
}

impl Library {
    pub(super) fn view(&mut self, doc: DocId) -> Result<&mut View, Rejection> {
        let now = self.now;
        if self.entry(doc).view.is_none() {
            let document = self.visible_copy(doc).ok_or(Rejection::Damaged)?;
            let weight = document.heap_bytes();
            // One that is about to shed most of that need not crowd out the rest.
            self.make_room_for(if document.markers() > self.thresholds.many_markers { 0 } else { weight });
            let (purged, oldest) = ((self.purge_level(doc).index, now), self.entry(doc).revision);
            let (history, shed) = Default::default();
            let view = View { document, history, oldest, used: now, weight, purged, purging: None, shed };
            self.entry_mut(doc).view = Some(Box::new(view));
            self.viewed.insert(doc);
            self.tidying.look_later(now);
        }
        let view = self.entry_mut(doc).view.as_deref_mut().expect("built above");
        view.used = now;
        if view.shed.stuck { Err(Rejection::Damaged) } else { Ok(view) }
    }

    /// What this peer's user sees of a document. None if it is damaged.
    pub(super) fn visible_copy(&mut self, doc: DocId) -> Option<Document> {
        match self.stranded.get(&doc) {
            Some(stranded) if self.shows_old_copy(doc) => {
                self.is_fit_to_show(&stranded.past).then(|| self.old_copy(doc))
            }
            _ => self.fleet_copy(doc),
        }
    }

    /// Base and journal together. None if the base is damaged.
    pub(super) fn fleet_copy(&mut self, doc: DocId) -> Option<Document> {
        let base = if self.preview(doc).is_some() { self.load_preview(doc) } else { self.load_base(doc)? };
        Some(self.with_journal(doc, base))
    }

    fn with_journal(&mut self, doc: DocId, mut document: Document) -> Document {
        if let Some(at) = self.preview(doc).cloned() {
            let hidden = self.apply_journal_to_preview(doc, &mut document, &at);
            self.previews.entry(doc).and_modify(|preview| preview.hidden = hidden);
            return document;
        }
        self.for_each_change(doc, |_| true, |change| apply(&mut document, &change));
        let purge = self.purge_level(doc);
        if self.entry(doc).base.purged < purge.index && !self.entry(doc).is_tidy() {
            document.purge(&purge.cut);
        }
        document
    }

    /// Puts a change that was just journalled before the user.
    pub(super) fn show(&mut self, doc: DocId, change: &Change) {
        if self.stranded.contains_key(&doc) {
            self.stranded_may_move_in(doc);
            if self.shows_old_copy(doc) {
                return;
            }
        }
        if self.has_shed(doc) || self.entry(doc).view.as_ref().is_some_and(|view| view.shed.stuck) {
            let splices = self.show_on_shed_view(doc, change);
            return self.announce(doc, splices, Some(change.span()), None);
        }
        let mut splices = Vec::new();
        match (&mut self.entries[doc.0 as usize].view, self.previews.get_mut(&doc)) {
            (Some(view), None) => {
                for edit in &change.edits {
                    let _garbage = view.document.apply_reporting(edit, &mut splices);
                }
            }
            (Some(view), Some(preview)) => {
                apply_to_preview(&mut view.document, change, &mut preview.hidden, &mut splices)
            }
            // Only a view can tell whether this one is hidden.
            (None, Some(preview)) if change.basis < preview.at.index || !preview.hidden.is_empty() => {
                self.announce(doc, splices, None, None);
                return drop(self.view(doc));
            }
            (None, _) => {}
        }
        self.announce(doc, splices, Some(change.span()), None);
    }

    /// The visible copy has changed as a whole. `base` saves loading it again.
    pub(super) fn replace_view(&mut self, doc: DocId, base: Option<Document>) {
        // A newer base only adds edits. Any other replacement may have withdrawn, moved or hidden some.
        let displaces = base.is_none() || self.preview(doc).is_some();
        let (mut splices, from) = (Vec::new(), self.entry(doc).revision);
        let may_reorder = base.is_none();
        if self.has_shed(doc) && self.is_view_idle(doc) {
            self.drop_view(doc);
        }
        // The markers may differ though the text, and so the revision, does not.
        self.entry_mut(doc).measured = None;
        if let Some(mut view) = self.entry_mut(doc).view.take() {
            let document = match base {
                Some(base) => Some(self.with_journal(doc, base)),
                None => self.visible_copy(doc),
            };
            let Some(document) = document else {
                view.shed.stuck = true;
                return self.entry_mut(doc).view = Some(view);
            };
            if may_reorder && !document.reordered(&view.document).is_empty() {
                // Splices cannot say which of two passages has moved, so no patch from before this can be placed.
                view.history.clear();
                view.oldest = Revision(from.0 + 1);
            }
            splices = view.replace(document);
            self.entry_mut(doc).view = Some(view);
            self.shed_view(doc);
            if splices.is_empty() {
                return;
            }
        } else if let Some(preview) = base.filter(|_| self.preview(doc).is_some()) {
            // Finds out which changes are hidden.
            self.with_journal(doc, preview);
        }
        self.announce(doc, splices, None, None);
        let history = self.entry_mut(doc).view.iter_mut().flat_map(|view| view.history.iter_mut().rev());
        history.take_while(|(revision, _)| *revision == from).for_each(|(_, shift)| shift.displaces = displaces);
    }

    /// Moves on to the next revision, and tells those who watch.
    pub(super) fn announce(&mut self, doc: DocId, splices: Vec<Splice>, ids: Option<Span>, edit_id: Option<&str>) {
        let entry = &mut self.entries[doc.0 as usize];
        if let Some(view) = &mut entry.view {
            splices.iter().for_each(|splice| view.remember(entry.revision, splice));
        }
        entry.revision.0 += 1;
        if entry.watchers > 0 {
            let (doc, revision, edit_id) = (entry.name.clone(), entry.revision, edit_id.map(String::from));
            let runs = entry.view.as_ref().map(|view| view.document.runs_added_by(&splices)).unwrap_or_default();
            self.outputs.push(Output::Changed { doc, revision, splices, runs, ids, edit_id });
        }
    }

    /// Puts away the views that nobody watches, those longest unused first, until the rest fit the budget.
    pub(super) fn make_room_for(&mut self, bytes: usize) {
        self.put_away(false, self.memory_budget_bytes.saturating_sub(bytes));
        self.put_away(true, self.memory_budget_bytes * SHED_BUDGETS);
    }

    fn put_away(&mut self, shed: bool, room_bytes: usize) {
        let unwatched = self.viewed.iter().filter(|&&doc| self.entry(doc).watchers == 0 && self.has_shed(doc) == shed);
        let weigh = |&doc| self.entry(doc).view.as_ref().map(|view| (view.used, doc, view.weight));
        let mut unwatched: Vec<_> = unwatched.filter_map(weigh).collect();
        unwatched.sort_unstable();
        let mut total = unwatched.iter().map(|&(.., bytes)| bytes).sum::<usize>();
        for (_, doc, bytes) in unwatched {
            if total <= room_bytes {
                break;
            }
            total -= bytes;
            self.drop_view(doc);
        }
    }

    pub(super) fn drop_view(&mut self, doc: DocId) {
        self.entry_mut(doc).view = None;
        self.viewed.remove(&doc);
    }
}
