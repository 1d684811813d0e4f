//! Keeping track of what a neighbour lacks.
//!
//! Each document is either *owed* or live. A live document's changes are sent as they come. When the link cannot take
//! one, its document becomes owed instead, so nothing queues however long the link is down. Owed documents are paid off
//! from the store as the link has room, the wanted ones first, and are then live again.

use super::ahead::StreamsAhead;
use super::batcher::{Batcher, Medium};
use super::context::LinkContext;
use super::freshness::{Flow, Freshness};
use super::low_priority::Place;
use super::message::Message;
use super::old_copies::OldCopiesSent;
use super::overlap::Overlap;
use super::pairs::{is_among, wanted_as};
use super::stripe::Striped;
use super::their_parts::BasesInFlight;
use super::withheld::Withholding;
use super::witness::Witness;
use crate::catch_up::{Form, NetChange, Recording, Remnant, Remnants, cost};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::documents::journal::Replay;
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Ledger};
use crate::naming::{is_hidden, sealed_by};
use crate::selection::Selection;
use crate::time::Time;
use driftline_text::{Id, Span, Version};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// What a neighbour holds, or will once all that was sent has arrived.
#[derive(Default)]
pub struct Holdings {
    pub folders: Selection,
    pub held: Checkpoint,
    pub have: Version,
    /// Documents whose bases, or previews, are ahead of `held`.
    pub ahead: FxHashMap<DocId, Checkpoint>,
    pub previews: BTreeMap<DocId, TheirPreview>,
    /// Documents that only a whole base will do for, each with the oldest checkpoint that it may be at.
    pub lost: BTreeMap<DocId, Index>,
    /// Documents whose previews it has refused. They go with their markers until they are live.
    pub refused_previews: BTreeSet<DocId>,
    /// Documents of which it takes no base before it has subscribed again.
    pub paused: BTreeSet<DocId>,
}

/// The neighbour shows this document as of `at`, but has its markers only up to `whole`.
pub struct TheirPreview {
    pub at: Index,
    pub whole: Checkpoint,
}

/// What one transfer has still to send.
pub enum Payload {
    Base { change: Box<NetChange>, sent: usize, began: Time },
    Changes(Replay),
    Recording { recording: Arc<Recording>, sent: usize },
}

/// One owed document on its way.
pub struct Transfer {
    pub doc: DocId,
    pub payload: Payload,
    /// What the neighbour's copy will show once this has arrived.
    pub level: Checkpoint,
}

/// A remnant is sent again only if this peer has since got more of what was missing then, or been mended.
pub struct Offer {
    level: Index,
    lacking: Version,
    /// This peer's own copy was damaged when its turn came, and so gave less, or nothing.
    pub was_damaged: bool,
    pub is_due: bool,
}

/// Another peer's remnant of a document that is damaged at both ends. It is sent again only if it has grown.
pub struct Relay {
    extent: (Index, usize),
    pub is_due: bool,
}

/// What the neighbour was last told of its progress.
#[derive(Default)]
pub struct ProgressSent {
    /// The checkpoint that this peer held when it last looked for one to tell of.
    pub looked: Index,
    pub owed: Option<(u32, Flow, Vec<DocId>)>,
    /// What this peer could vouch for when it last looked.
    pub witness: Option<Witness>,
    pub withheld: Withholding,
    pub sends_markers: bool,
    pub in_doubt: bool,
    /// The checkpoint of which it has all but the markers of its previews.
    pub shown: Index,
    pub progress_at: Time,
    /// Something was owed when it last looked, here or further up.
    pub was_in_debt: bool,
    /// That debt is paid once the low-priority queue has arrived so far.
    pub paid_at: Place,
}

/// The sending end of the documents that pass one way over a link.
#[derive(Default)]
pub struct Feed {
    pub serial: u32,
    pub read: Index,
    pub announced: bool,
    pub(super) theirs: Holdings,
    /// It may follow. Its `streams_ahead` are known only then.
    pub(super) may_follow: bool,
    /// The neighbour also has what has [passed](super::passed), which is not noted in `theirs`.
    pub(super) follows: bool,
    /// Those of which it has had ids that this peer lacked.
    streams_ahead: StreamsAhead,
    pub(super) overlap: Overlap,
    /// Each owed document, with the checkpoint that the neighbour's copy is sure to show.
    pub(super) owed: FxHashMap<DocId, Checkpoint>,
    pub(super) wanted_queue: Vec<DocId>,
    pub(super) queue: VecDeque<DocId>,
    /// For each lane, the document whose seals it has just taken.
    pub(super) behind_its_seals: [Option<DocId>; 2],
    /// Taken from the `queue` to pass a long transfer, and found to be long themselves.
    pub(super) long_queue: VecDeque<DocId>,
    /// Previewed documents, whose markers come when nothing else is owed.
    pub(super) marker_queue: VecDeque<DocId>,
    /// Previewed documents that hide changes. Once wanted, they get a newer preview without waiting for the markers.
    pub(super) hiding: BTreeSet<DocId>,
    /// Those that were sent this peer's preview of the same age instead. That goes again if it gains markers.
    pub(super) lent: BTreeSet<DocId>,
    /// Previewed documents whose markers go as a wanted document does, because stranded changes wait for them.
    pub(super) urgent: BTreeSet<DocId>,
    pub(super) transfers: [Option<Transfer>; 2],
    pub(super) in_flight: BasesInFlight,
    /// Owed documents that this peer cannot send yet, because its own copy is too old or a job is still coding it.
    pub(super) parked: Vec<DocId>,
    /// Owed documents that get no turn, since they are in the [stripes](super::stripes) of other links.
    pub(super) left_to_others: Vec<DocId>,
    /// The documents that this peer cannot mend for the neighbour, and has offered a remnant of instead.
    pub(super) remnants: BTreeMap<DocId, Offer>,
    pub(super) relays: BTreeMap<DocId, Relay>,
    pub(super) told: ProgressSent,
    pub(super) old_copies: OldCopiesSent,
}

/// What a feed is lent while it sends.
pub struct FeedContext<'a, 'b> {
    pub cx: &'a mut LinkContext<'b>,
    pub batcher: &'a mut Batcher,
    pub wanted: &'a BTreeSet<DocId>,
    pub neighbour: Option<PeerId>,
    pub ledger: &'a Ledger,
    pub upward: bool,
    /// How far this peer is itself behind its parent.
    pub upstream: Option<&'a Freshness>,
    pub witness: &'a Witness,
    pub withheld: &'a Withholding,
    pub in_doubt: bool,
}

impl FeedContext<'_, '_> {
    /// Whether the neighbour has said that it wants this document. A parent never does.
    pub fn is_asked_for(&self, doc: DocId) -> bool {
        !self.upward && self.wanted.contains(&doc)
    }

    pub fn is_wanted(&self, doc: DocId) -> bool {
        is_among(self.wanted, &self.cx.docs, doc)
    }

    pub fn send(&mut self, message: &Message) {
        self.batcher.send(self.cx.now, self.cx.network, message);
    }
}

impl Feed {
    pub fn new(
        serial: u32,
        read: Index,
        mut theirs: Holdings,
        documents: &Documents,
        wanted: &BTreeSet<DocId>,
    ) -> Feed {
        let overlap = Overlap::new(documents.holding.selection(), std::mem::take(&mut theirs.folders));
        let is_served = |doc: &DocId| overlap.served.covers(documents.identity(*doc));
        theirs.lost.retain(|doc, _| is_served(doc));
        theirs.previews.retain(|doc, _| is_served(doc));
        // A document that this peer has never heard of is empty at every checkpoint that it holds.
        let mut docs = Vec::from_iter(documents.catalog.docs().filter(is_served).chain(theirs.lost.keys().copied()));
        let marker_queue = theirs.previews.keys().copied().collect();
        let mut feed = Feed { serial, read, theirs, overlap, marker_queue, ..Feed::default() };
        let nothing = Checkpoint::default();
        // Those that need a second base go last, the stalest first. Otherwise the same few could fill every contact.
        docs.sort_by_cached_key(|doc| {
            let ahead = feed.theirs.ahead.get(doc).map(|at| at.index);
            let (identity, second_base) =
                (documents.identity(*doc), |&at: &Index| cost::needs_base(documents, *doc, at));
            (
                ahead.filter(second_base),
                !is_hidden(identity) || sealed_by(identity).is_some(),
                wanted_as(documents, *doc),
            )
        });
        for doc in docs {
            if feed.lacks_any_of(doc, documents) {
                feed.owe(doc, &nothing, is_among(wanted, documents, doc));
            }
        }
        feed
    }

    /// For a new feed. It pays for a child at another site, which may be one of a hundred, and for a neighbour that holds only a part.
    pub fn allow_following(&mut self, is_remote_child: bool, have: &Version) {
        self.may_follow = (is_remote_child || self.overlap.they_lack_ours) && !self.overlap.lacks_theirs;
        if self.may_follow {
            self.streams_ahead = StreamsAhead::of(self.theirs.have.spans_not_in(have).map(|ids| ids.start.stream));
        }
    }

    fn may_have(&self, ids: Span) -> bool {
        !self.may_follow || self.streams_ahead.may_have(ids.start.stream)
    }

    /// Whether the neighbour is yet to get this change, of a document that is live.
    pub fn lacks(&self, doc: DocId, span: Span) -> bool {
        let ahead = || self.theirs.ahead.get(&doc).is_some_and(|at| at.cut.covers(span));
        !(self.may_have(span) && self.theirs.have.covers(span) || ahead())
    }

    /// The neighbour has sent this change.
    pub fn note_heard(&mut self, span: Span) {
        self.streams_ahead.add(span.start.stream);
        self.note_change(span);
    }

    pub fn has(&self, ids: Span) -> bool {
        debug_assert!(!self.follows, "a feed that pays debts keeps its own account");
        self.theirs.have.covers(ids)
    }

    /// The neighbour has this change, or is about to be sent it.
    pub fn note_change(&mut self, span: Span) {
        self.theirs.have.insert(span);
    }

    /// The same for a change that has just come, and is offered to all links.
    pub fn note_sent(&mut self, span: Span) {
        if !self.follows {
            self.note_change(span);
        }
    }

    /// The same for the ids of many changes to live documents, if the neighbour has none of them.
    pub fn note_if_all_new(&mut self, ids: Span) -> bool {
        let is_all_new = self.theirs.ahead.is_empty() && !(self.may_have(ids) && self.theirs.have.touches(ids));
        if is_all_new {
            self.note_sent(ids);
        }
        is_all_new
    }

    /// The neighbour has this base, or has been sent it.
    pub fn note_base(&mut self, doc: DocId, at: &Checkpoint, form: Form) {
        if form == Form::Remnant {
            return;
        }
        let (whole, preview) = (self.whole_level(doc).clone(), form.is_preview());
        if at.index > self.level(doc).index {
            self.hiding.remove(&doc);
        }
        if preview && at.index > self.level(doc).index {
            if self.theirs.previews.insert(doc, TheirPreview { at: at.index, whole }).is_none() {
                self.marker_queue.push_back(doc);
            }
        } else if let Some(known) = self.theirs.previews.get_mut(&doc).filter(|_| !preview && at.index > whole.index) {
            known.whole = at.clone();
            if at.index >= known.at {
                self.theirs.previews.remove(&doc);
            }
        }
        self.note_level(doc, at);
    }

    /// The neighbour's copy shows this checkpoint, and it knows that.
    pub fn note_level(&mut self, doc: DocId, at: &Checkpoint) {
        if at.index > self.theirs.ahead.get(&doc).unwrap_or(&self.theirs.held).index {
            self.theirs.ahead.insert(doc, at.clone());
        }
    }

    pub fn note_held(&mut self, held: &Checkpoint) {
        if held.index > self.theirs.held.index {
            self.theirs.have.merge(&held.cut);
            self.theirs.ahead.retain(|_, at| at.index > held.index);
            self.theirs.previews.retain(|_, preview| preview.at > held.index);
            self.theirs.held = held.clone();
        }
    }

    /// The neighbour lacks something of this document, but shows `level` of it.
    pub fn owe(&mut self, doc: DocId, level: &Checkpoint, is_wanted: bool) {
        if let Entry::Vacant(debt) = self.owed.entry(doc) {
            debt.insert(level.clone());
            if is_wanted { self.wanted_queue.push(doc) } else { self.queue.push_back(doc) }
        }
    }

    /// Changes read from a journal may have died since, and a base that turned out damaged leaves only the journal.
    pub fn reread(&mut self) {
        self.unpark();
        for lane in &mut self.transfers {
            let stale = lane.take_if(|transfer| !matches!(transfer.payload, Payload::Base { .. }));
            self.wanted_queue.extend(stale.map(|transfer| transfer.doc));
        }
    }

    /// Gives the parked documents another try, since this peer may now have what they were waiting for.
    pub fn unpark(&mut self) {
        for doc in self.parked.drain(..).rev() {
            // A delta may be waiting for it in memory.
            if self.owed.contains_key(&doc) { self.queue.push_front(doc) } else { self.marker_queue.push_front(doc) }
        }
    }

    /// For a peer that is starved: what it cannot mend for the neighbour, it sends a remnant of.
    pub fn offer_remnants(&mut self, documents: &Documents, others: &Remnants, wanted: &BTreeSet<DocId>) {
        for doc in Vec::from_iter(self.theirs.lost.keys().copied()) {
            let relayed = self.relays.get(&doc).map(|relay| relay.extent);
            if let Some(extent) = others.get(doc).map(Remnant::extent).filter(|&extent| Some(extent) > relayed) {
                self.relays.insert(doc, Relay { extent, is_due: true });
                self.owe(doc, &Checkpoint::default(), is_among(wanted, documents, doc));
                self.unpark();
            }
            let (level, have) = (documents.level(doc).index, documents.have());
            let is_sound = !documents.catalog[doc].is_damaged();
            let is_due = match self.remnants.get(&doc) {
                Some(offer) => offer.level < level || offer.lacking.overlaps(have) || offer.was_damaged && is_sound,
                None => self.parked.contains(&doc),
            };
            if is_due {
                let lacking = documents.progress.newest().cut.without(have);
                self.remnants.insert(doc, Offer { level, lacking, was_damaged: false, is_due });
                self.owe(doc, &Checkpoint::default(), is_among(wanted, documents, doc));
                self.unpark();
            }
        }
    }

    /// For a new feed, whose link has a stripe.
    pub(super) fn keep_to(&mut self, Striped { stripe, .. }: &Striped, documents: &Documents) {
        let is_ours = |doc: &DocId| stripe.has(documents.identity(*doc));
        self.left_to_others = documents.catalog.docs().filter(|doc| !is_ours(doc)).collect();
        self.left_to_others.iter().for_each(|&doc| _ = self.owed.entry(doc).or_default());
        self.wanted_queue.retain(is_ours);
        [&mut self.queue, &mut self.marker_queue].into_iter().for_each(|queue| queue.retain(is_ours));
    }

    pub fn has_backlog(&self) -> bool {
        let queued = self.wanted_queue.len() + self.queue.len() + self.long_queue.len() + self.marker_queue.len();
        queued > 0 || self.transfers.iter().any(Option::is_some)
    }

    /// Whether the neighbour has been sent all that this peer has of its documents, markers included.
    pub fn owes_nothing(&self) -> bool {
        self.owed.is_empty() && self.theirs.previews.is_empty() && self.theirs.lost.is_empty() && !self.has_backlog()
    }

    pub fn check_invariants(&self) {
        let under_way = self.transfers.iter().flatten().map(|transfer| &transfer.doc);
        let queued = self.wanted_queue.iter().chain(&self.queue).chain(&self.long_queue);
        let listed = BTreeSet::from_iter(queued.chain(&self.parked).chain(&self.left_to_others).chain(under_way));
        assert!(
            self.owed.keys().all(|doc| listed.contains(doc)),
            "every owed document is on a list, and so gets its turn"
        );
        for (doc, preview) in &self.theirs.previews {
            assert!(preview.whole.index < preview.at, "a preview is ahead of its markers");
            assert!(listed.contains(doc) || self.marker_queue.contains(doc), "every preview's markers will follow");
        }
    }

    /// The newest checkpoint that the neighbour's copy is sure to show.
    pub(super) fn level(&self, doc: DocId) -> &Checkpoint {
        newest([self.owed.get(&doc), self.theirs.ahead.get(&doc)], &self.theirs.held)
    }

    /// The newest checkpoint that the neighbour's copy is sure to hold, markers and all.
    pub(super) fn whole_level(&self, doc: DocId) -> &Checkpoint {
        match self.theirs.previews.get(&doc) {
            Some(preview) => newest([Some(&preview.whole)], &self.theirs.held),
            None => self.level(doc),
        }
    }

    /// Whether to send a newer preview of a wanted document whose present one cannot show some changes. Any newer one
    /// will do: its cut has those changes, or else it keeps the markers that they name. So may a shipmate's of the same age.
    pub(super) fn can_unhide(&self, doc: DocId, turn: &FeedContext) -> bool {
        let is_newer = || turn.cx.docs.shown(doc).index > self.level(doc).index;
        let is_a_shipmates = || {
            let ours = turn.cx.docs.previews.at(doc).map(|at| at.index);
            turn.batcher.medium == Medium::Local && ours == Some(self.level(doc).index)
        };
        self.hiding.contains(&doc) && (turn.is_asked_for(doc) && is_newer() || is_a_shipmates())
    }

    pub(super) fn lacks_any_of(&self, doc: DocId, documents: &Documents) -> bool {
        let level = self.level(doc);
        let known = |id: Id| self.theirs.have.contains(id) || level.cut.contains(id);
        self.owes_whole(doc, documents)
            || cost::needs_base(documents, doc, level.index)
            || documents.catalog[doc].journal.goes_beyond(known)
    }

    /// If the document is damaged at both ends, its changes still pass, and a repair here makes it owed again. So they do
    /// after a remnant, for as long as the neighbour holds a later checkpoint than this peer. But not if a preview
    /// would have to go first: the neighbour may have refused that very one, and each refusal holds up all its documents.
    pub(super) fn owes_whole(&self, doc: DocId, documents: &Documents) -> bool {
        let has_sent_all = |offer: &Offer| !offer.is_due && documents.level(doc).index < self.level(doc).index;
        let changes_pass = || documents.catalog[doc].is_damaged() || self.remnants.get(&doc).is_some_and(has_sent_all);
        let needs_preview = || documents.previews.at(doc).is_some_and(|at| at.index > self.level(doc).index);
        self.theirs.lost.contains_key(&doc) && (!changes_pass() || needs_preview())
    }
}

fn newest<'a, const N: usize>(levels: [Option<&'a Checkpoint>; N], least: &'a Checkpoint) -> &'a Checkpoint {
    levels.into_iter().flatten().fold(least, |best, level| if level.index > best.index { level } else { best })
}
