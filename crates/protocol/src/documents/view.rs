//! The cache of documents that someone is reading or editing. A watched view is never evicted.
//!
//! While a member is away nothing can be purged, and in three days a busy document gathers tens of megabytes of markers.
//! The base keeps them all. Its view *sheds* them, and is built again whole if a change names one. Such a view is small,
//! and takes a pass through every marker to make, so it is kept even when nobody is using it.

use super::history::History;
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::time::Time;
use driftline_text::{Document, Footings, PurgeCursor, Splice};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long after its last use an unwatched view is idle.
pub const VIEW_IDLE_AFTER: Duration = Duration::from_secs(120);
/// How long after a read a client may still be working out its patches.
pub(super) const TIME_TO_PATCH: Duration = Duration::from_secs(60);
/// A history that is no larger is not worth refusing a late patch for.
const LIGHT_HISTORY_BYTES: usize = 4 << 10;
/// Views that have shed their markers are far dearer to build again, and have this many budgets of their own.
const SHED_BUDGETS: usize = 2;

/// Whether a view keeps up with the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ViewState {
    /// It does.
    Live,
    /// It had to be built again, but the base is damaged. It answers nobody until that is repaired.
    Frozen,
}

/// What a view has done about its markers since it was last whole.
#[derive(Default)]
pub struct Shed {
    /// How many it has dropped.
    pub markers: u64,
    /// How many were left the last time.
    pub(super) left: u64,
    /// It has been held against its room since it last changed.
    pub(super) is_weighed: bool,
}

/// One document as its user sees it, ready in memory.
pub struct View {
    /// Its text and markers.
    pub document: Document,
    /// Whether `document` is current.
    pub state: ViewState,
    /// How its text has moved lately.
    pub history: History,
    /// For the edits that are made on it while it holds this checkpoint.
    pub(super) footings: (Index, Footings),
    /// How many clients are told of each change.
    pub watchers: u32,
    pub(super) used: Time,
    pub(super) changed: Time,
    /// A client has read it, and its patches would need the history.
    pub awaits_patches_until: Time,
    /// Its heap when that was last counted, which takes a walk over the document.
    pub weight: usize,
    /// The checkpoint that it was last purged to, and when.
    pub purged: (Index, Time),
    /// How far that purge has got, while it is under way.
    pub purging: Option<PurgeCursor>,
    /// The markers that are in the base alone.
    pub shed: Shed,
    /// A hidden document is used in turns with another, so neither may crowd the other out.
    pub(super) is_hidden: bool,
}

impl View {
    pub(super) fn new(document: Document, revision: Revision, purged: Index, now: Time) -> View {
        View {
            weight: document.heap_bytes(),
            document,
            state: ViewState::Live,
            history: History::starting_at(revision),
            footings: Default::default(),
            watchers: 0,
            used: now,
            changed: now,
            awaits_patches_until: now,
            purged: (purged, now),
            purging: None,
            shed: Shed::default(),
            is_hidden: false,
        }
    }

    /// Including those that it has shed.
    pub fn markers(&self) -> u64 {
        self.document.markers() + self.shed.markers
    }

    /// Whether it may lack a marker that a change names.
    pub fn has_shed(&self) -> bool {
        self.shed.left + self.shed.markers > 0
    }

    /// Whether nobody watches it, or has used it lately.
    pub fn is_idle(&self, now: Time) -> bool {
        self.watchers == 0 && now - self.used >= VIEW_IDLE_AFTER
    }

    /// It takes a walk over the document.
    pub fn heap_bytes(&self) -> usize {
        self.document.heap_bytes() + self.history.heap_bytes()
    }

    /// Whether its history is much of its weight.
    pub fn has_heavy_history(&self) -> bool {
        self.history.heap_bytes() > LIGHT_HISTORY_BYTES.max(self.document.live_bytes() / 4)
    }

    /// Gives a heavy history back, once the text has stood still for as long as a view in disuse is kept.
    pub(super) fn lighten_history(&mut self, now: Time, current: Revision) {
        if self.has_heavy_history() && now - self.changed >= VIEW_IDLE_AFTER {
            self.history = History::starting_at(current);
        }
    }

    /// Puts a thinned copy of its document in that one's place.
    pub(super) fn shed_to(&mut self, thin: Document) {
        let left = thin.markers();
        self.shed = Shed { markers: self.markers() - left, left, is_weighed: false };
        (self.weight, self.document) = (thin.heap_bytes(), thin);
    }

    /// Returns what that does to its text.
    pub(super) fn replace(&mut self, document: Document) -> Vec<Splice> {
        let splices = self.document.splices_to(&document);
        (self.weight, self.document) = (document.heap_bytes(), document);
        (self.state, self.purging, self.shed) = (ViewState::Live, None, Shed::default());
        self.footings = Default::default();
        splices
    }
}

/// All the views, of which the unwatched keep within a budget.
pub struct Views {
    open: BTreeMap<DocId, Box<View>>,
    budget_bytes: usize,
    /// When one of them may have become idle.
    review_at: Time,
    /// When the work of trimming them so far will have been paid for.
    pub(super) trims_paid: Time,
}

impl Views {
    pub(super) fn new(budget_bytes: usize) -> Views {
        Views { open: BTreeMap::new(), budget_bytes, review_at: Time::NEVER, trims_paid: Time::default() }
    }

    /// It builds none, and does not count as a use.
    pub fn get(&self, doc: DocId) -> Option<&View> {
        self.open.get(&doc).map(|view| &**view)
    }

    /// Like [`Views::get`].
    pub(super) fn get_mut(&mut self, doc: DocId) -> Option<&mut View> {
        self.open.get_mut(&doc).map(|view| &mut **view)
    }

    /// In order of their documents' numbers.
    pub fn iter(&self) -> impl Iterator<Item = (DocId, &View)> {
        self.open.iter().map(|(&doc, view)| (doc, &**view))
    }

    /// The documents that have one, as a list that may outlive changes to them.
    pub fn docs(&self) -> Vec<DocId> {
        self.open.keys().copied().collect()
    }

    /// Whether a client is told of each change to this document.
    pub fn is_watched(&self, doc: DocId) -> bool {
        self.get(doc).is_some_and(|view| view.watchers > 0)
    }

    /// False if there is no view.
    pub fn has_shed(&self, doc: DocId) -> bool {
        self.get(doc).is_some_and(View::has_shed)
    }

    /// Drops a view that nobody watches.
    pub fn evict(&mut self, doc: DocId) {
        assert!(self.take(doc).is_none_or(|view| view.watchers == 0), "a watched view is never evicted");
    }

    /// When cleanup should next look for idle views.
    pub fn review_at(&self) -> Time {
        self.review_at
    }

    /// Cleanup is looking now.
    pub(super) fn note_reviewed(&mut self) {
        self.review_at = Time::NEVER;
    }

    /// A view that is not used from `now` on will need a look.
    pub(super) fn review_later(&mut self, now: Time) {
        self.review_at = self.review_at.min(now + VIEW_IDLE_AFTER);
    }

    pub(super) fn insert(&mut self, doc: DocId, view: Box<View>) {
        self.open.insert(doc, view);
    }

    pub(super) fn take(&mut self, doc: DocId) -> Option<Box<View>> {
        self.open.remove(&doc)
    }

    /// Evicts unwatched views, those longest unused first, until the rest and `bytes` more fit the budget.
    /// A view that is too large for the budget would never outlast the building of another, so that no patch to a busy
    /// document could be placed. One such view is spared while it awaits patches.
    pub(super) fn make_room_for(&mut self, now: Time, bytes: usize) {
        let awaiting = self.iter().filter(|(_, view)| view.watchers == 0 && view.awaits_patches_until > now);
        let large = awaiting.filter(|(_, view)| view.weight > self.budget_bytes / 2);
        let spared = large.max_by_key(|(_, view)| view.weight).map(|(doc, _)| doc);
        self.evict_down_to(self.budget_bytes.saturating_sub(bytes), spared, |view| !view.has_shed() && !view.is_hidden);
        self.evict_down_to(self.budget_bytes * SHED_BUDGETS, spared, |view| view.has_shed() && !view.is_hidden);
    }

    /// The views of hidden documents have a budget of their own.
    pub(super) fn make_room_for_hidden(&mut self, bytes: usize) {
        self.evict_down_to((self.budget_bytes / 2).saturating_sub(bytes), None, |view| view.is_hidden);
    }

    fn evict_down_to(&mut self, room_bytes: usize, spared: Option<DocId>, counts: impl Fn(&View) -> bool) {
        let unwatched = self.iter().filter(|&(doc, view)| view.watchers == 0 && counts(view) && Some(doc) != spared);
        let mut unwatched = Vec::from_iter(unwatched.map(|(doc, view)| (view.used, doc, view.weight)));
        unwatched.sort_unstable();
        let mut total = unwatched.iter().map(|&(.., bytes)| bytes).sum::<usize>();
        for (_, doc, bytes) in unwatched {
            if total <= room_bytes {
                break;
            }
            total -= bytes;
            self.evict(doc);
        }
    }
}
