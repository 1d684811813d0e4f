//! The receiving end of a feed: whether this peer is subscribed, and the bases and large changes that are arriving.
//!
//! Documents are taken only in answer to the newest subscription. Messages that follow a base wait until it is in
//! place.

use super::access::DocAccess;
use super::arriving::Arriving;
use super::freshness::Freshness;
use super::late::Late;
use super::message::{Garbage, Message};
use super::old_streams::Fetch;
use super::placement::Placement;
use super::refusals::Refusals;
use crate::catch_up::{Installing, NetChange, PartId, Unfit};
use crate::change::DocId;
use crate::codec::ChangeDecoder;
use crate::network::Channel;
use crate::stub::RequestHash;
use crate::time::Time;
use std::collections::VecDeque;

/// Once this much has gathered behind a base, the peer waits for its decoding.
const MAX_UNHEARD_BYTES: usize = 16 << 20;
/// A ledger or a subscription is counted apart. It comes ahead of the answers to its own fetch, so a limit that it passed
/// would end every link. This is the most that the network takes in one message.
const MAX_UNHEARD_LONG_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Unsubscribed,
    /// What arrives still answers an older subscription, and may rest on changes that have died since.
    Asked,
    Fed,
}

/// With the hash for its stub, if it has one.
type ArrivingChange = Arriving<(Placement, Option<RequestHash>)>;

/// Numbers the times that a neighbour has been asked to say again what it owes.
#[derive(Default)]
pub(super) struct Question {
    due: u32,
    asked: u32,
    answered: u32,
}

impl Question {
    pub fn take_due(&mut self) -> Option<u32> {
        (std::mem::replace(&mut self.asked, self.due) != self.due).then_some(self.due)
    }

    pub fn note_answer(&mut self, number: u32) {
        self.answered = number;
    }

    /// Until then, what the neighbour says that it owes may have lain in a socket all through the gap.
    pub fn is_answered(&self) -> bool {
        self.answered == self.due
    }
}

#[derive(Default)]
pub struct Intake {
    pub serial: u32,
    pub stage: Stage,
    pub freshness: Freshness,
    /// Its link was last seen stalled.
    is_stalled: bool,
    /// After a gap in this peer's time, or a stall.
    pub(super) question: Question,
    /// It does not subscribe again before this.
    pub ask_at: Time,
    pub(super) refusals: Refusals,
    /// By lane, each with its bytes of stubs; and by channel.
    pub(super) bases: [Option<Arriving<(NetChange, usize)>>; 2],
    pub(super) changes: [Option<ArrivingChange>; 2],
    /// By lane, for the recordings that are arriving.
    pub(super) decoders: [Option<Box<ChangeDecoder>>; 2],
    /// One that has arrived. What follows may rest on it, and is not heard until it is in place.
    installing: Option<Installing>,
    doc_of_installing: Option<DocId>,
    /// Its part stays until then, since a large one takes seconds.
    part_of_installing: Option<PartId>,
    /// The next message has a cut that rests on these streams, and is not heard until they have come.
    pub(super) fetch: Option<Box<Fetch>>,
    /// The end of the last message. What follows may rest on it.
    pub(super) late: Option<Late>,
    /// The link is down, and what has come is being heard to its end.
    pub is_ending: bool,
    unheard: VecDeque<(Channel, Vec<u8>)>,
    unheard_bytes: usize,
    unheard_long_bytes: usize,
}

impl Intake {
    pub fn new(is_local: bool) -> Intake {
        Intake { refusals: Refusals::new(is_local), ..Intake::default() }
    }

    pub fn reset(&mut self) {
        (self.stage, self.bases, self.changes, self.installing, self.part_of_installing) = Default::default();
        (self.decoders, self.late) = Default::default();
        self.freshness.forget();
    }

    /// This peer has slept, or taken very long over a turn. No document is fresh until the neighbour says so again. The feed
    /// goes on, since to begin it anew would give a peer that is already slow the same work twice.
    pub fn note_gap(&mut self) {
        if self.is_fed() {
            self.freshness.forget();
            self.question.due = self.question.due.wrapping_add(1);
        } else {
            self.reset();
        }
    }

    /// Call it in each poll, before anything is heard. What the neighbour said before a stall, or queued during it, is as old as the
    /// stall is long. So it is asked again once the link is back.
    pub fn follow_stalls(&mut self, is_stalled: bool) {
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            self.freshness.forget();
            // A subscription that is yet to be made asks anyway.
            let must_ask = !is_stalled && self.stage != Stage::Unsubscribed;
            self.question.due = self.question.due.wrapping_add(must_ask.into());
        }
    }

    /// Then the neighbour has read as far as this peer, and found no fork.
    pub fn is_fed(&self) -> bool {
        self.stage == Stage::Fed
    }

    pub fn is_idle(&self) -> bool {
        self.is_fed()
            && !self.refusals.has_paused()
            && self.installing.is_none()
            && self.fetch.is_none()
            && self.late.is_none()
            && self.unheard.is_empty()
            && self.receiving_since().is_none()
    }

    /// Fails if too much has gathered behind a fetch. The next link goes on with that.
    pub fn push_message(&mut self, channel: Channel, bytes: Vec<u8>) -> Result<(), Garbage> {
        *self.count_of(&bytes) += bytes.len();
        self.unheard.push_back((channel, bytes));
        let is_too_much = self.unheard_bytes > MAX_UNHEARD_BYTES || self.unheard_long_bytes > MAX_UNHEARD_LONG_BYTES;
        if self.fetch.is_some() && is_too_much { Err(Garbage) } else { Ok(()) }
    }

    fn count_of(&mut self, message: &[u8]) -> &mut usize {
        if Message::may_be_long(message) { &mut self.unheard_long_bytes } else { &mut self.unheard_bytes }
    }

    pub fn unheard_bytes(&self) -> usize {
        self.unheard_bytes + self.unheard_long_bytes
    }

    pub fn can_resume(&self) -> bool {
        if self.late.is_some() {
            return self.can_go_on_with_late_changes();
        }
        self.installing.as_ref().map_or(self.fetch.is_none() && !self.unheard.is_empty(), Installing::is_decoded)
    }

    pub fn can_go_on_with_late_changes(&self) -> bool {
        self.late.as_ref().is_some_and(|late| self.is_pressed() || !late.is_waiting())
    }

    pub(super) fn is_pressed(&self) -> bool {
        self.is_ending || self.unheard_bytes() > MAX_UNHEARD_BYTES
    }

    pub fn installing(&mut self) -> Option<&mut Installing> {
        self.installing.as_mut()
    }

    /// A base for the peer to put in place: once it is decoded, or sooner if too much has gathered behind it.
    pub fn take_decoded(&mut self) -> Option<Installing> {
        let is_pressed = self.unheard_bytes() > MAX_UNHEARD_BYTES;
        self.installing.take_if(|installing| is_pressed || installing.is_decoded())
    }

    /// What came of that.
    pub fn note_installed(&mut self, result: Result<(), Unfit>, docs: &mut DocAccess) {
        docs.delete_part(self.part_of_installing.take());
        let doc = self.doc_of_installing.take().expect("a base was being installed");
        match result {
            Ok(()) => self.refusals.note_fit(doc),
            Err(Unfit) => self.refuse_base(doc, docs),
        }
    }

    /// None while a base is being decoded, old streams are being fetched, or changes wait for markers.
    pub fn next_message(&mut self) -> Option<(Channel, Vec<u8>)> {
        let is_free = self.installing.is_none() && self.fetch.is_none() && self.late.is_none();
        let (channel, bytes) = self.unheard.pop_front_if(|_| is_free)?;
        *self.count_of(&bytes) -= bytes.len();
        Some((channel, bytes))
    }

    pub fn install(&mut self, doc: DocId, change: NetChange, part: Option<PartId>, docs: &mut DocAccess) {
        self.doc_of_installing = Some(doc);
        if !docs.has_memory_for(doc, &change) {
            // Its part stays, so that the next try costs the link little.
            return self.refuse_base(doc, docs);
        }
        match docs.begin_install(doc, change) {
            Ok(Some(installing)) => return (self.installing, self.part_of_installing) = (Some(installing), part),
            Ok(None) => {}
            Err(Unfit) => self.refuse_base(doc, docs),
        }
        docs.delete_part(part);
    }

    /// Whether something is arriving, or is said to be on its way, and the last base did fit.
    pub fn is_advancing(&self) -> bool {
        self.refusals.did_the_last_fit()
            && !self.refusals.has_paused()
            && (self.freshness.is_being_paid()
                || self.freshness.are_markers_coming()
                || self.receiving_since().is_some()
                || self.fetch.is_some())
    }

    pub fn keeps_refusing(&self) -> bool {
        self.refusals.has_paused() || self.refusals.are_beyond_chance() && self.stage != Stage::Fed
    }

    /// Subscribes again if a document's pause is over. Returns when the next is.
    pub fn end_pauses(&mut self, now: Time) -> Time {
        if self.refusals.end_pauses(now) {
            self.reset();
        }
        self.refusals.deadline()
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.unheard.iter().map(|(_, bytes)| bytes.len()).sum::<usize>(),
            self.unheard_bytes + self.unheard_long_bytes,
            "what waits is counted"
        );
        let has_base = self.installing.is_some() || self.receiving_since().is_some();
        assert!(self.is_fed() || !has_base, "a base is taken only in answer to the current subscription");
        assert!(self.stage == Stage::Unsubscribed || self.serial > 0, "a subscription has a number");
    }

    fn refuse_base(&mut self, doc: DocId, docs: &mut DocAccess) {
        docs.counts().bump("unfit base");
        self.ask_at = self.refusals.note_unfit(doc, docs.now());
        self.reset();
    }

    /// When the oldest transfer that is still incomplete began to arrive.
    pub fn receiving_since(&self) -> Option<Time> {
        let changes = self.changes.iter().flatten().map(|change| change.began);
        self.bases.iter().flatten().map(|base| base.began).chain(changes).min()
    }
}
