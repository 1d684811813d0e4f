//! What a peer lends to its parts: the store, the clock, randomness, and a place to leave effects.
//!
//! It knows nothing of documents. A part never acts on the world itself: it writes to the store and queues its effects
//! here, and [`Peer`](crate::Peer) drains them. So outputs can all be held back until the store has committed.

use crate::allowance::Allowance;
use crate::api::{Cause, Observation, Output, Revision};
use crate::change::{Change, DocId};
use crate::chronicle::Chronicler;
use crate::config::{Config, Thresholds};
use crate::counts::Counts;
use crate::disk_age::DiskAge;
use crate::job::{Job, Pending};
use crate::ledger::Checkpoint;
use crate::naming::Identity;
use crate::store::Store;
use crate::time::{Time, Wall};
use driftline_text::{Document, Intent, Renumbering, Span};
use rand::{SeedableRng, rngs::SmallRng};
use std::collections::VecDeque;
use std::time::Duration;

/// How long after a start the neighbours may take to bring back what a damaged disk has lost.
const START_GRACE: Duration = Duration::from_secs(60);

/// Room for more than these is given back once a burst is over.
pub const USUAL_OUTPUTS: usize = 1024;
const USUAL_EVENTS: usize = 256;
const USUAL_EDIT_EVENTS: usize = 4;

/// The world, as far as the parts of a peer can see it.
pub struct Env {
    /// Writes to it are durable together, at the peer's next commit.
    pub store: Store,
    /// Whether the store may be an old copy.
    pub disk_age: DiskAge,
    /// The time of the poll or request that is under way.
    pub now: Time,
    /// The wall clock, as of the last poll.
    pub wall: Wall,
    /// How much later than in a sound fleet this peer or a neighbour runs, as of the last poll.
    pub lag: Duration,
    /// The fleet's links are [strained](crate::network::is_strained), as of the last poll. A journal can give a neighbour just the
    /// changes that it lacks, where a base would repeat all since its last checkpoint.
    pub keeps_journals: bool,
    /// What the poll that is under way may still do.
    pub(crate) allowance: Allowance,
    /// Seeded by the driver, so the order of draws is part of what a seed replays.
    pub rng: SmallRng,
    /// From the configuration.
    pub thresholds: Thresholds,
    /// How often each rare path has run.
    pub counts: Counts,
    /// What the peer has yet to pass on.
    pub effects: Effects,
    /// Tells the driver what it needs to keep the documents' history.
    pub(crate) chronicler: Chronicler,
    started: Time,
}

impl Env {
    /// For a peer that starts `now`.
    pub fn new(mut store: Store, config: &Config, seed: u64, now: Time, wall: Wall) -> Env {
        let effects = Effects { is_observed: config.is_observed, ..Effects::default() };
        let (rng, thresholds) = (SmallRng::seed_from_u64(seed), config.thresholds);
        Env {
            disk_age: DiskAge::load(&mut store),
            store,
            now,
            wall,
            lag: Duration::ZERO,
            keeps_journals: false,
            allowance: Allowance::default(),
            rng,
            thresholds,
            counts: Counts::default(),
            effects,
            chronicler: Chronicler::default(),
            started: now,
        }
    }

    /// Runs `keep`, whose writes only keep what another peer has sent. So packets need not wait for them.
    pub fn relaying(&mut self, keep: impl FnOnce(&mut Env)) {
        let before = std::mem::replace(&mut self.store.syncs.is_relaying, true);
        keep(self);
        self.store.syncs.is_relaying = before;
    }

    /// Whether it is too soon after the start to say that no neighbour has what was lost here.
    pub fn has_just_started(&self) -> bool {
        self.now - self.started < START_GRACE
    }
}

/// Something that has happened to the documents, which every link must hear of.
pub enum DocEvent {
    /// This change is new in the journal.
    Change(DocId, Change),
    /// The document has a new base or preview. Until then it showed this checkpoint.
    Base(DocId, Checkpoint),
    /// Someone has begun to want this document before the others.
    Wanted(DocId),
    /// Nobody does any longer.
    Unwanted(DocId),
    /// A job is done, and a delta that had to wait can be asked for again.
    DeltaReady,
    /// The document's preview has begun to hide changes.
    Hiding(DocId),
    /// Stranded changes, here or further from the root, have begun to wait for the markers of the document's preview.
    NeedsMarkers(DocId),
    /// What this peer last told its neighbours that it holds is no longer so.
    Retracted,
}

/// Something that has become of edits here. The reports hear of each, in order, before the commit that has it.
///
/// They may hear only after more has happened, so an event brings along whatever may be gone by then.
pub enum EditEvent {
    /// A client's edit, which it calls `id`, was made.
    Saved { id: String, doc: DocId, ids: Span, revision: Revision, intent: Intent },
    /// An edit to a current document is stranded, only because it touches stranded text. So were this peer's `earlier` ones.
    /// Its inserts stand `between` these pairs of settled characters, where None is an end of the text.
    StrandedBeside { ids: Span, earlier: Vec<Span>, between: Vec<[Option<driftline_text::Id>; 2]> },
    /// The fleet's copy holds these changes again, which were stranded for this `cause`.
    Restored { doc: DocId, changes: Vec<Change>, cause: Cause },
    /// Stranded text has passed these changes of this peer's, which were made in sight of it.
    ChangedSides { doc: DocId, changes: Vec<Change> },
    /// A revoked author's changes have left the `old_copy` for good.
    Dropped { doc: DocId, changes: Vec<Change>, old_copy: Box<Document> },
    /// These changes have found no place on the fleet's copy, and are let go.
    Unplaced { doc: DocId, changes: Vec<Change> },
    /// This peer can never return, so the document's stranded changes stay as they are.
    ShutOut(DocId),
    /// After a revert, this peer has given its edits other ids.
    Renumbered(Renumbering),
    /// The document's slots were deleted.
    Erased(DocId),
}

/// Four queues: outputs for the driver, events for the links and for the reports, and jobs for another thread.
#[derive(Default)]
pub struct Effects {
    outputs: Vec<Output>,
    events: Vec<DocEvent>,
    edit_events: VecDeque<EditEvent>,
    jobs: VecDeque<Job>,
    is_observed: bool,
    /// The checker is outside the process, and asks what is shown instead.
    pub leaves_out_growth: bool,
    /// Spares the checker an [`Observation::Grew`] for each of many changes in a row to one document.
    last_grown: Option<DocId>,
    /// For each document, how often it has grown. The count wraps.
    growths: Vec<u16>,
}

impl Effects {
    /// It leaves the peer after the next commit.
    pub fn emit(&mut self, output: Output) {
        self.outputs.push(output);
    }

    /// Tells the checker, if there is one.
    pub fn observe(&mut self, observation: impl FnOnce() -> Observation) {
        if self.is_observed {
            self.emit(Output::Observation(observation()));
        }
    }

    pub fn growths(&self, doc: DocId) -> u16 {
        self.growths.get(doc.0 as usize).copied().unwrap_or(0)
    }

    /// Notes, and tells the checker, that this document may show more than it did.
    pub fn observe_growth(&mut self, doc: DocId, identity: &Identity) {
        let at = doc.0 as usize;
        self.growths.resize(self.growths.len().max(at + 1), 0);
        self.growths[at] = self.growths[at].wrapping_add(1);
        if self.is_observed && !self.leaves_out_growth && self.last_grown.replace(doc) != Some(doc) {
            self.observe(|| Observation::Grew { doc: identity.text() });
        }
    }

    /// Those that wait for the next commit.
    pub fn outputs(&self) -> &[Output] {
        &self.outputs
    }

    /// For the gate, which holds them until their commit is durable.
    pub fn drain_outputs(&mut self, take: impl FnMut(Output)) {
        self.last_grown = None;
        self.outputs.drain(..).for_each(take);
        self.outputs.shrink_to(USUAL_OUTPUTS);
    }

    /// The links hear of it before the peer takes its next input.
    pub fn raise(&mut self, event: DocEvent) {
        self.events.push(event);
    }

    /// Whether the links have yet to hear of something.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Whether they have yet to hear of a change that this `cut` has, to a document that `is_meant`.
    pub fn has_a_change_in(&self, cut: &driftline_text::Version, is_meant: impl Fn(DocId) -> bool) -> bool {
        self.events.iter().any(|it| matches!(it, DocEvent::Change(doc, it) if is_meant(*doc) && cut.covers(it.span())))
    }

    /// Whether all of that, if anything, are new changes.
    pub fn has_only_changes(&self) -> bool {
        self.events.iter().all(|event| matches!(event, DocEvent::Change(..)))
    }

    /// Oldest first. Give the list back to [`Effects::reuse`].
    pub fn take_events(&mut self) -> Vec<DocEvent> {
        std::mem::take(&mut self.events)
    }

    /// Spares an allocation for each change.
    pub fn reuse(&mut self, mut events: Vec<DocEvent>) {
        assert!(self.events.is_empty(), "passing an event on raises no other");
        events.clear();
        events.shrink_to(USUAL_EVENTS);
        self.events = events;
    }

    /// Tells the reports.
    pub fn tell(&mut self, event: EditEvent) {
        self.edit_events.push_back(event);
    }

    /// The oldest that the reports have not heard of.
    pub fn next_edit_event(&mut self) -> Option<EditEvent> {
        if self.edit_events.is_empty() {
            self.edit_events.shrink_to(USUAL_EDIT_EVENTS);
        }
        self.edit_events.pop_front()
    }

    /// Has the driver run `work`, which goes through about so many markers.
    pub fn queue_job<T: Send + 'static>(
        &mut self,
        markers: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Pending<T> {
        Pending::queue(&mut self.jobs, markers, work)
    }

    /// The oldest.
    pub fn take_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }
}
