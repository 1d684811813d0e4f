//! The cache of documents that someone is reading or editing. A watched view is never evicted.
//!
//! While a member is away nothing can be purged, and in three days a busy document gathers tens of megabytes of markers.
//! The base keeps them all. Its view *sheds* them, and is built again if an insert is anchored at one. Such a view is small,
//! and takes a pass through every marker to make, so it is kept even when nobody is using it.

use super::eviction::{Candidate, Candidates, Pool};
use super::history::History;
use super::segments::ThinCopy;
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::time::Time;
use driftline_text::{Document, Footings, PurgeCursor, Restful, Splice, Version, has_markers};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How long after its last use an unwatched view is idle.
pub const VIEW_IDLE_AFTER: Duration = Duration::from_secs(120);
/// How long after a read a client may still be working out its patches.
pub(super) const TIME_TO_PATCH: Duration = Duration::from_secs(60);
/// A history that is no larger is not worth refusing a late patch for.
const LIGHT_HISTORY_BYTES: usize = 4 << 10;
/// Views that have shed their markers are far dearer to build again, and have this many budgets of their own.
const SHED_BUDGETS: usize = 2;
/// To load such a view takes longer than to save an edit.
const HEAVY_BYTES: usize = 256 << 10;
/// So many heavy views may stay beyond the budget while clients edit them in turns.
const MOST_IN_TURNS: usize = 16;
/// Packing a smaller one would gain next to nothing.
const LEAST_PACKED_BYTES: usize = 2 << 10;
/// To pack a larger one would hold up a turn for a second.
const MOST_PACKED_BYTES: usize = 16 << 20;
/// About fifty times what it takes to replay so much of a journal, or to pass over as many markers in segments.
const WIDENING_COST_PER_KIB: Duration = Duration::from_millis(4);
/// While less than this is owed, a view that was widened is trimmed again at once.
const WIDENING_CREDIT: Duration = Duration::from_secs(5);
const MOST_OWED_FOR_WIDENING: Duration = Duration::from_secs(120);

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
    /// Its heap when it had last been trimmed.
    pub(super) trimmed_bytes: usize,
    /// It was loaded without some, and may have kept no others.
    was_loaded_thin: bool,
    /// It has been held against its room since it last changed.
    pub(super) is_weighed: bool,
}

impl Shed {
    fn of(copy: &ThinCopy) -> Shed {
        Shed { markers: copy.missing.unwrap_or(0), was_loaded_thin: copy.missing.is_some(), ..Shed::default() }
    }
}

/// One document as its user sees it, ready in memory.
pub struct View {
    /// Its text and markers.
    pub document: Restful,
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
    /// Its heap when that was last counted, which takes a walk over the document, and what has been inserted since.
    pub weight: usize,
    /// The checkpoint that it was last purged to, and when.
    pub purged: (Index, Time),
    /// How far that purge has got, while it is under way.
    pub purging: Option<PurgeCursor>,
    /// The markers that are in the base alone.
    pub shed: Shed,
    /// A hidden document is used in turns with another, so neither may crowd the other out.
    pub(super) is_hidden: bool,
    /// A client has edited it lately, and may go on.
    pub(super) awaits_edits_until: Time,
    /// It was built again for a marker that it had dropped, and is not trimmed until then.
    pub(super) holds_markers_until: Time,
    /// It had only just been evicted when it was built.
    was_missed: bool,
    /// How the cache has it, and whether it may have changed since.
    listed: Option<Candidate>,
    is_touched: bool,
}

impl View {
    pub(super) fn new(copy: ThinCopy, revision: Revision, purged: Index, now: Time) -> View {
        View {
            weight: copy.document.heap_bytes(),
            shed: Shed::of(&copy),
            document: copy.document.into(),
            state: ViewState::Live,
            history: History::starting_at(revision),
            footings: Default::default(),
            watchers: 0,
            used: now,
            changed: now,
            awaits_patches_until: now,
            purged: (purged, now),
            purging: None,
            is_hidden: false,
            awaits_edits_until: now,
            holds_markers_until: now,
            was_missed: false,
            listed: None,
            is_touched: false,
        }
    }

    /// None while it is watched.
    fn candidate(&self) -> Option<Candidate> {
        let ordinary = if self.has_shed() { Pool::Shed } else { Pool::Whole };
        let pool = if self.is_hidden { Pool::Hidden } else { ordinary };
        (self.watchers == 0).then_some(Candidate { pool, used: self.used, weight: self.weight })
    }

    /// Including those that it has shed.
    pub fn markers(&self) -> u64 {
        self.document.markers() + self.shed.markers
    }

    /// Whether it may lack a marker that a change names.
    pub fn has_shed(&self) -> bool {
        self.shed.left + self.shed.markers > 0 || self.shed.was_loaded_thin
    }

    /// Whether it may have shed one of these `markers`.
    pub(super) fn has_dropped(&mut self, markers: &Version) -> bool {
        self.has_shed() && !has_markers(&mut self.document, markers)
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

    pub(super) fn is_light(&self) -> bool {
        self.document.heap_bytes() <= HEAVY_BYTES
    }

    /// Whether it is clean, and yet takes over three times its text, which was typed in very many pieces.
    pub(super) fn is_fragmented(&self) -> bool {
        let heap = self.document.heap_bytes();
        let is_clean = self.markers() == 0 && !self.has_shed() && self.purging.is_none();
        is_clean
            && self.document.is_awake()
            && self.heap_bytes() >= 3 * self.document.live_bytes()
            && (LEAST_PACKED_BYTES..MOST_PACKED_BYTES).contains(&heap)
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
        self.shed = Shed { markers: self.markers() - left, left, is_weighed: false, ..self.shed };
        (self.weight, self.document) = (thin.heap_bytes(), thin.into());
    }

    /// Returns what that does to its text.
    pub(super) fn replace(&mut self, copy: ThinCopy) -> Vec<Splice> {
        let splices = self.document.splices_to(&copy.document);
        (self.state, self.purging, self.shed) = (ViewState::Live, None, Shed::of(&copy));
        (self.weight, self.document) = (copy.document.heap_bytes(), copy.document.into());
        self.footings = Default::default();
        splices
    }
}

/// All the views, of which the unwatched keep within a budget.
pub struct Views {
    open: BTreeMap<DocId, Box<View>>,
    /// Those that may have changed since they were listed below. Some may have gone.
    touched: Vec<DocId>,
    candidates: Candidates,
    /// The candidates that are heavy, or large for the budget.
    heavy: BTreeSet<DocId>,
    /// Those that may have changed since they were held against their room.
    unweighed: BTreeSet<DocId>,
    /// The small ones that are packed. They are quick to unpack, so a read keeps them awake only until the next poll ends.
    light_sleepers: BTreeSet<DocId>,
    /// The last heavy ones that had to make room, and when.
    evicted: VecDeque<(DocId, Time)>,
    budget_bytes: usize,
    /// When one of them may have become idle.
    review_at: Time,
    /// When the work of trimming them so far will have been paid for.
    pub(super) trims_paid: Time,
    /// The same for building them again with markers that they had dropped.
    widenings_paid: Time,
    /// When one that is too large for its room may next be trimmed.
    pub(super) trim_at: Time,
    /// What the unwatched have gained since room was last made, and which of them did so last.
    grown: (usize, Option<DocId>),
}

impl Views {
    pub(super) fn new(budget_bytes: usize) -> Views {
        let (open, touched, candidates, heavy, unweighed, light_sleepers, evicted, trims_paid) = Default::default();
        Views {
            open,
            touched,
            candidates,
            heavy,
            unweighed,
            light_sleepers,
            evicted,
            budget_bytes,
            review_at: Time::NEVER,
            trims_paid,
            widenings_paid: Time::default(),
            trim_at: Time::NEVER,
            grown: (0, None),
        }
    }

    /// It builds none, and does not count as a use.
    pub fn get(&self, doc: DocId) -> Option<&View> {
        self.open.get(&doc).map(|view| &**view)
    }

    /// Like [`Views::get`].
    pub(super) fn get_mut(&mut self, doc: DocId) -> Option<&mut View> {
        let view = self.open.get_mut(&doc)?;
        self.touched.extend((!std::mem::replace(&mut view.is_touched, true)).then_some(doc));
        Some(view)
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

    /// Packs a view that [is fragmented](View::is_fragmented).
    pub(super) fn put_to_rest(&mut self, doc: DocId) {
        let Some(view) = self.open.get_mut(&doc) else { return };
        self.light_sleepers.extend(view.is_light().then_some(doc));
        view.document.rest();
    }

    pub(super) fn let_doze(&mut self) {
        self.light_sleepers.retain(|doc| self.open.get_mut(doc).is_some_and(|view| view.document.doze()));
    }

    /// When cleanup should next look for idle views.
    pub fn review_at(&self) -> Time {
        self.review_at
    }

    /// When a poll has a view to trim, even if nothing else happens.
    pub fn trim_at(&self) -> Time {
        self.trim_at
    }

    /// So many bytes were `read` to bring markers back to this view. It keeps them until that is paid for, so that a stream of
    /// late changes takes a small share of the time, however long the journals are.
    pub(super) fn hold_markers(&mut self, now: Time, lag: Duration, doc: DocId, read: u64) {
        let cost = WIDENING_COST_PER_KIB.saturating_mul(u32::try_from(read >> 10).unwrap_or(u32::MAX));
        let owed = (self.widenings_paid - now + cost).min(MOST_OWED_FOR_WIDENING);
        self.widenings_paid = now + owed;
        if let Some(view) = self.get_mut(doc).filter(|_| owed > WIDENING_CREDIT) {
            view.holds_markers_until = now + (owed + lag);
        }
    }

    /// Counts these changes to a view's text towards its weight.
    pub(super) fn note_growth(&mut self, doc: DocId, splices: &[Splice]) {
        let Some(view) = self.get_mut(doc).filter(|view| !view.is_hidden) else { return };
        let bytes: usize = splices.iter().map(|splice| splice.inserted.len()).sum();
        view.weight += bytes;
        if view.watchers == 0 && bytes > 0 {
            self.grown = (self.grown.0 + bytes, Some(doc));
        }
    }

    /// Views can outgrow the budget while none is built. The one that grew last stays, since more is likely to follow.
    pub(super) fn make_room_for_growth(&mut self, now: Time) {
        if self.grown.0 > self.budget_bytes / 4 {
            self.make_room_beside(now, 0, self.grown.1);
        }
    }

    /// Cleanup is looking now.
    pub(super) fn note_reviewed(&mut self) {
        self.review_at = Time::NEVER;
    }

    /// A view that is not used from `now` on will need a look.
    pub(super) fn review_later(&mut self, now: Time) {
        self.review_at = self.review_at.min(now + VIEW_IDLE_AFTER);
    }

    pub(super) fn insert(&mut self, doc: DocId, mut view: Box<View>) {
        view.was_missed |= self.evicted.iter().any(|&(gone, at)| gone == doc && view.used < at + TIME_TO_PATCH);
        view.is_touched = true;
        self.touched.push(doc);
        assert!(self.open.insert(doc, view).is_none(), "a document has one view");
    }

    pub(super) fn take(&mut self, doc: DocId) -> Option<Box<View>> {
        let mut view = self.open.remove(&doc)?;
        view.listed.take().into_iter().for_each(|listed| self.candidates.remove(doc, listed));
        self.heavy.remove(&doc);
        Some(view)
    }

    /// Those that are `due` among the views that have changed since they were last found not to be.
    pub(super) fn unweighed(&mut self, is_due: impl Fn(&View) -> bool) -> Vec<DocId> {
        self.list_touched();
        self.unweighed.retain(|doc| self.open.get(doc).is_some_and(|view| is_due(view)));
        self.unweighed.iter().copied().collect()
    }

    fn list_touched(&mut self) {
        for doc in self.touched.drain(..) {
            let Some(view) = self.open.get_mut(&doc) else { continue };
            view.is_touched = false;
            self.unweighed.extend((!view.shed.is_weighed).then_some(doc));
            let candidate = view.candidate();
            if candidate == view.listed {
                continue;
            }
            std::mem::replace(&mut view.listed, candidate).into_iter().for_each(|old| self.candidates.remove(doc, old));
            candidate.into_iter().for_each(|new| self.candidates.add(doc, new));
            match candidate.is_some_and(|it| it.weight > HEAVY_BYTES.min(self.budget_bytes / 2)) {
                true => self.heavy.insert(doc),
                false => self.heavy.remove(&doc),
            };
        }
    }

    /// Evicts unwatched views, those longest unused first, until the rest and `bytes` more fit the budget.
    /// A view that is too large for the budget would never outlast the building of another, so that no patch to a busy
    /// document could be placed. One such view is spared while it awaits patches.
    /// Heavy views that clients edit in turns are spared too, like watched ones, or each edit would load one.
    pub(super) fn make_room_for(&mut self, now: Time, bytes: usize) {
        self.make_room_beside(now, bytes, None);
    }

    fn make_room_beside(&mut self, now: Time, bytes: usize, kept: Option<DocId>) {
        self.grown = (0, None);
        self.list_touched();
        let heavy = || self.heavy.iter().map(|&doc| (doc, &self.open[&doc]));
        let large = heavy().filter(|(_, view)| view.awaits_patches_until > now && view.weight > self.budget_bytes / 2);
        let largest = large.max_by_key(|(_, view)| view.weight).map(|(doc, _)| doc);
        let in_turns =
            heavy().filter(|&(doc, view)| view.was_missed && view.awaits_edits_until > now && Some(doc) != largest);
        let spared = in_turns.map(|(doc, _)| doc).take(MOST_IN_TURNS).chain(largest);
        let spared = Vec::from_iter(spared.filter_map(|doc| Some((doc, self.open[&doc].listed?))));
        let rooms =
            [(Pool::Whole, self.budget_bytes.saturating_sub(bytes)), (Pool::Shed, self.budget_bytes * SHED_BUDGETS)];
        let going = rooms.map(|(pool, room_bytes)| self.candidates.beyond(pool, room_bytes, &spared)).concat();
        for doc in going.into_iter().filter(|&doc| Some(doc) != kept) {
            if self.open[&doc].weight > HEAVY_BYTES {
                self.evicted.truncate(MOST_IN_TURNS - 1);
                self.evicted.push_front((doc, now));
            }
            self.evict(doc);
        }
    }

    /// The views of hidden documents have a budget of their own.
    pub(super) fn make_room_for_hidden(&mut self, bytes: usize) {
        self.list_touched();
        let room_bytes = (self.budget_bytes / 2).saturating_sub(bytes);
        self.candidates.beyond(Pool::Hidden, room_bytes, &[]).into_iter().for_each(|doc| self.evict(doc));
    }
}
