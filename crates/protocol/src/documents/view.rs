//! The cache of documents that someone is reading or editing. A watched view is never evicted.
//!
//! While a member is away or behind, nothing can be purged, and a busy document gathers millions of markers. Those stay on
//! disk: its view is a thin copy, which is made again if a change names a marker that it lacks.

use super::history::History;
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::config::Thresholds;
use crate::time::Time;
use driftline_text::{Document, PurgeCursor, Span, Splice, Version};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long after its last use an unwatched view is idle.
pub const VIEW_IDLE_AFTER: Duration = Duration::from_secs(120);

/// A view remembers one delete for this many of the markers that it may have. Usually those made a quarter of them.
const MARKERS_PER_RECENT_DELETE: u64 = 32;

/// Whether a view keeps up with the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ViewState {
    /// It does.
    Live,
    /// A change with this basis has named a marker that it lacks. It takes no more, and is made again within the poll.
    Behind(Index),
    /// It had to be built again, but the base is damaged. It answers nobody until that is repaired.
    Frozen,
}

/// One document as its user sees it, ready in memory.
pub struct View {
    /// Its text and markers.
    pub document: Document,
    /// Whether `document` is current.
    pub state: ViewState,
    /// How its text has moved lately.
    pub history: History,
    /// How many clients are told of each change.
    pub watchers: u32,
    pub(super) used: Time,
    /// Its heap when that was last counted, which takes a walk over the document.
    pub weight: usize,
    /// The checkpoint that it was last purged to, and when.
    pub purged: (Index, Time),
    /// How far that purge has got, while it is under way.
    pub purging: Option<PurgeCursor>,
    /// How many markers it had after it was last thinned.
    pub(super) markers_left: u64,
    /// The newest changes that deleted anything. Others that are still on their way may name their markers.
    recent_deletes: VecDeque<Span>,
}

impl View {
    pub(super) fn new(document: Document, revision: Revision, purged: Index, now: Time) -> View {
        View {
            weight: document.heap_bytes(),
            document,
            state: ViewState::Live,
            history: History::starting_at(revision),
            watchers: 0,
            used: now,
            purged: (purged, now),
            purging: None,
            markers_left: 0,
            recent_deletes: VecDeque::new(),
        }
    }

    /// Including those that are on disk alone.
    pub fn markers(&self) -> u64 {
        self.document.markers() + self.document.dropped_markers()
    }

    /// Whether nobody watches it, or has used it lately.
    pub fn is_idle(&self, now: Time) -> bool {
        self.watchers == 0 && now - self.used >= VIEW_IDLE_AFTER
    }

    /// It takes a walk over the document.
    pub fn heap_bytes(&self) -> usize {
        self.document.heap_bytes() + self.history.heap_bytes() + self.recent_deletes.capacity() * size_of::<Span>()
    }

    /// Whether it has many markers in memory, and twice as many as it had to keep the last time.
    pub(super) fn is_due_for_thinning(&self, thresholds: &Thresholds) -> bool {
        let few = Thresholds::for_text(thresholds.view_markers, self.document.live_bytes() as u64);
        self.document.markers() > few.max(2 * self.markers_left)
    }

    pub(super) fn note_delete(&mut self, ids: Span, thresholds: &Thresholds) {
        self.recent_deletes.push_back(ids);
        if self.recent_deletes.len() as u64 > thresholds.view_markers / MARKERS_PER_RECENT_DELETE {
            self.recent_deletes.pop_front();
        }
    }

    /// Drops its markers, but for those of its recent deletes.
    pub(super) fn thin(&mut self) {
        let (recent, nothing) = (Version::from(Vec::from(self.recent_deletes.clone())), Version::default());
        self.document = std::mem::take(&mut self.document).thinned(&nothing, |delete| !recent.contains(delete));
        self.markers_left = self.document.markers();
    }

    /// Returns what that does to its text.
    pub(super) fn replace(&mut self, document: Document) -> Vec<Splice> {
        let splices = self.document.splices_to(&document);
        (self.weight, self.document) = (document.heap_bytes(), document);
        (self.state, self.purging, self.markers_left) = (ViewState::Live, None, 0);
        splices
    }
}

/// All the views, of which the unwatched keep within a budget.
pub struct Views {
    open: BTreeMap<DocId, Box<View>>,
    budget_bytes: usize,
    /// When one of them may have become idle.
    review_at: Time,
}

impl Views {
    pub(super) fn new(budget_bytes: usize) -> Views {
        Views { open: BTreeMap::new(), budget_bytes, review_at: Time::NEVER }
    }

    /// It builds none, and does not count as a use.
    pub fn get(&self, doc: DocId) -> Option<&View> {
        self.open.get(&doc).map(|view| &**view)
    }

    /// Like [`Views::get`].
    pub fn get_mut(&mut self, doc: DocId) -> Option<&mut View> {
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

    /// Starts one watch of a view that was just used.
    pub fn watch(&mut self, doc: DocId) {
        self.get_mut(doc).expect("it was just used").watchers += 1;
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
    pub fn note_reviewed(&mut self) {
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
    pub(super) fn make_room_for(&mut self, bytes: usize) {
        let room_bytes = self.budget_bytes.saturating_sub(bytes);
        let unwatched = self.iter().filter(|(_, view)| view.watchers == 0);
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
