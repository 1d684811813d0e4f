//! The sending end of a link: it gathers changes into batches, and holds the codecs.
//!
//! Any other message is sent after the changes that were gathered before it, so the neighbour sees all in the order
//! given.

use super::backlog::{Backlog, BacklogWarning};
use super::context::LinkContext;
use super::dates::{CLOSELY, DateWriter, ROUGHLY};
use super::low_priority::LowPriorityQueue;
use super::message::{CHANGES, CheckpointRef, Message};
use super::repeat::LastSent;
use crate::change::{Change, DocId, Index};
use crate::codec::{ChangeEncoder, Coding, VersionEncoder};
use crate::config::Thresholds;
use crate::ledger::Checkpoint;
use crate::network::{LinkId, MAX_PACKET_BYTES, Network};
use crate::store;
use crate::time::Time;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// Each end remembers more shared checkpoints than it mentions, because updates can cross on the way.
const SHARED_KEPT: usize = 8;
const SHARED_MENTIONED: usize = 3;

/// The least time between two batches. A packet's headers cost as much as thirty keystrokes, and a sync at each end.
const THIN_LINK_PACE: Duration = Duration::from_millis(200);
const FAST_LINK_PACE: Duration = Duration::from_millis(100);
/// For what nobody at the other end has open. It is short enough for a gateway's silence to be noticed at once.
const LOCAL_PACE: Duration = Duration::from_millis(250);
/// Where bytes are cheap, someone who is waiting waits no longer than this.
const HURRIED_PACE: Duration = Duration::from_millis(40);
/// How many times more may gather for a fast link. A surge arrives from upstream in lumps, and plain changes are large.
const FAST_LINK_BATCHES: usize = 32;
/// The rate that carries a thin link's full batch in a second.
const KBIT_PER_BATCH: u32 = 48;
const MOST_THIN_BATCHES: u32 = 8;
/// For keystrokes. Longer inserts shrink less.
const LOW_PRIORITY_BYTES_PER_BYTE_SENT: usize = 3;
/// Some three seconds' worth of keystrokes.
const LOW_PRIORITY_CAPACITIES: usize = 10;
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A thin link becomes fast at the first rate, and a fast one thin under the second.
const FAST_LINK_KBIT: u32 = 5_000;
const THIN_LINK_KBIT: u32 = 1_250;

/// What a link runs over, which decides how much time is worth spending to save bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Medium {
    /// The site's own network.
    Local,
    /// A fast link to another site.
    Fast,
    /// A slow one, where every byte counts.
    Thin,
}

impl Medium {
    pub fn between_sites(rate_kbit: u32) -> Medium {
        if rate_kbit < FAST_LINK_KBIT { Medium::Thin } else { Medium::Fast }
    }
}

pub struct Batcher {
    pub link: LinkId,
    pub medium: Medium,
    thresholds: Thresholds,
    changes: ChangeEncoder,
    last_large: LastSent,
    /// None while it is empty.
    low_priority: Option<Box<LowPriorityQueue>>,
    cuts: VersionEncoder,
    shared: VecDeque<Checkpoint>,
    dates: DateWriter,
    warning: BacklogWarning,
    last_batch: Time,
    /// Someone is likely to be waiting for what has gathered.
    is_hurried: bool,
}

impl Batcher {
    pub fn new(now: Time, link: LinkId, medium: Medium, thresholds: Thresholds) -> Batcher {
        let (changes, cuts) = (
            ChangeEncoder::new(if medium == Medium::Local { Coding::Plain } else { Coding::Entropy }),
            VersionEncoder::new(),
        );
        Batcher {
            link,
            medium,
            thresholds,
            changes,
            last_large: LastSent::default(),
            low_priority: None,
            cuts,
            shared: VecDeque::new(),
            dates: DateWriter::new(now),
            warning: BacklogWarning::default(),
            last_batch: Time::default(),
            is_hurried: false,
        }
    }

    /// The link may turn out to be faster or slower than was expected, or fail over.
    pub fn follow_rate(&mut self, network: &Network) {
        let rate_kbit = network.rate_kbit(self.link);
        if self.medium == Medium::Thin || (self.medium == Medium::Fast && rate_kbit < THIN_LINK_KBIT) {
            self.medium = Medium::between_sites(rate_kbit);
        }
    }

    /// Must come before any change or base of this document, so that the neighbour can tell when it was edited.
    pub fn date(&mut self, doc: DocId, cx: &mut LinkContext) {
        if self.dates.is_tick_overdue(cx.now) {
            self.drain_low_priority(cx.now, cx.network);
            self.send_batch(cx.now, cx.network);
        }
        if self.changes.is_empty() && self.low_priority.is_none() {
            self.dates.tick_if_due(cx.now);
        }
        self.dates.note(doc, &cx.docs, if self.is_thin() { ROUGHLY } else { CLOSELY });
    }

    /// On a busy link it leaves with the next batch, since a packet of its own would cost thirty times as much.
    pub fn relay(&mut self, now: Time, backlog: Backlog, network: &mut Network) {
        self.warning.relayed = backlog;
        if now - self.last_batch > IDLE_AFTER {
            self.warn(network);
        }
    }

    fn warn(&mut self, network: &mut Network) {
        if let Some(backlog) = self.warning.news() {
            network.send(self.link, store::encode(&Message::Backlog(backlog)));
        }
    }

    fn transmit(&mut self, bytes: Vec<u8>, network: &mut Network) {
        std::mem::take(&mut self.dates.unsent).into_iter().for_each(|note| network.send(self.link, note));
        network.send(self.link, bytes);
    }

    /// If the batch would unpack to more than the neighbour takes, what it has so far leaves first.
    pub fn push(&mut self, network: &mut Network, doc: DocId, name: &str, change: &Change) {
        if self.last_large.is_repeated_by(doc, change, &self.thresholds.limits) {
            self.end_batch(network);
            return self.transmit(store::encode(&Message::Repeat), network);
        }
        if self.changes.unpacked_bytes() + change.unpacked_bytes() > self.thresholds.limits.unpacked_batch_bytes {
            self.end_batch(network);
        }
        self.changes.push(doc, name, change);
    }

    pub fn is_thin(&self) -> bool {
        self.medium == Medium::Thin
    }

    /// Whether so much has gathered that changes which nobody is waiting for should let the others pass.
    pub fn is_deferring(&self) -> bool {
        self.low_priority.is_some() || (self.is_thin() && self.batch_bytes() >= self.thresholds.low_priority_bytes)
    }

    /// Whether a change to this document has been put aside, so that its next must follow the same way.
    pub fn has_deferred(&self, doc: DocId) -> bool {
        self.low_priority.as_ref().is_some_and(|low_priority| low_priority.has_had(doc))
    }

    pub fn has_room_in_low_priority(&self, network: &Network) -> bool {
        self.low_priority
            .as_ref()
            .is_none_or(|low_priority| low_priority.bytes() < LOW_PRIORITY_CAPACITIES * self.capacity(network))
    }

    pub fn defer(&mut self, doc: DocId, name: &Arc<str>, change: &Change) {
        self.low_priority.get_or_insert_default().push(doc, name, change);
    }

    pub fn batch_bytes(&self) -> usize {
        if self.changes.is_empty() { 0 } else { self.changes.len().max(1) }
    }

    /// The size at which a batch leaves without waiting for its time.
    pub fn full_batch(&self) -> usize {
        if self.is_thin() { self.thresholds.batch_bytes } else { self.thresholds.batch_bytes * FAST_LINK_BATCHES }
    }

    /// How much may gather before documents become owed: about a second's worth.
    ///
    /// A relay that was held up gets seconds of changes at once. To owe them to every child, and read them back from the
    /// journals for each, would hold it up for longer.
    pub fn capacity(&self, network: &Network) -> usize {
        let batches = (network.rate_kbit(self.link) / KBIT_PER_BATCH).clamp(1, MOST_THIN_BATCHES);
        if self.is_thin() { self.thresholds.batch_bytes * batches as usize } else { self.full_batch() }
    }

    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn batch_due(&self) -> Time {
        let fills_a_packet = self.batch_bytes() >= MAX_PACKET_BYTES;
        match self.medium {
            _ if self.low_priority.is_some() => self.last_batch,
            _ if self.changes.is_empty() => Time::NEVER,
            Medium::Thin if self.is_hurried && fills_a_packet => self.last_batch,
            Medium::Thin => self.last_batch + THIN_LINK_PACE,
            _ if self.is_hurried => self.last_batch + HURRIED_PACE,
            Medium::Local => self.last_batch + LOCAL_PACE,
            Medium::Fast => self.last_batch + FAST_LINK_PACE,
        }
    }

    /// Whether the neighbour has been warned of this link's own queue.
    pub fn is_warning(&self) -> bool {
        self.warning.queued > 0
    }

    /// Fills it up from the low-priority queue first.
    pub fn send_batch(&mut self, now: Time, network: &mut Network) {
        self.send_changes(now, network);
        self.end_warning(network);
    }

    fn send_changes(&mut self, now: Time, network: &mut Network) {
        let (documents, bytes) =
            self.low_priority.as_ref().map_or((1, 0), |low_priority| (low_priority.documents(), low_priority.bytes()));
        let waiting_bytes = self.batch_bytes() + bytes / LOW_PRIORITY_BYTES_PER_BYTE_SENT;
        if self.warning.queued == 0 && waiting_bytes > self.capacity(network) + self.full_batch() {
            self.warning.queued = documents as u32;
            self.warn(network);
        }
        while self.batch_bytes() < self.thresholds.piece_bytes
            && let Some(low_priority) = &mut self.low_priority
        {
            if let Some((doc, name, change)) = low_priority.take() {
                self.push(network, doc, &name, &change);
            }
            self.low_priority.take_if(|low_priority| low_priority.is_empty());
        }
        if !self.changes.is_empty() {
            self.end_batch(network);
            (self.last_batch, self.is_hurried) = (now, false);
        }
    }

    fn end_warning(&mut self, network: &mut Network) {
        if self.low_priority.is_none() {
            self.warning.queued = 0;
            self.warn(network);
        }
    }

    fn end_batch(&mut self, network: &mut Network) {
        if !self.changes.is_empty() {
            let batch = [&[CHANGES][..], &self.changes.finish()].concat();
            self.transmit(batch, network);
        }
    }

    pub fn drain_low_priority(&mut self, now: Time, network: &mut Network) {
        while self.low_priority.is_some() {
            self.send_batch(now, network);
        }
    }

    /// Sends it after the changes that came before it. Returns its size.
    pub fn send(&mut self, now: Time, network: &mut Network, message: &Message) -> usize {
        while self.low_priority.is_some() || !self.changes.is_empty() {
            self.send_changes(now, network);
        }
        let bytes = store::encode(message);
        let len = bytes.len();
        self.transmit(bytes, network);
        // Only now, since the message may say that there is more to come.
        self.end_warning(network);
        len
    }

    /// How to name a checkpoint to the neighbour. These must be sent in the order that they are made.
    pub fn mention(&mut self, checkpoint: &Checkpoint) -> CheckpointRef {
        if self.shared.iter().rev().take(SHARED_MENTIONED).any(|shared| shared.index == checkpoint.index) {
            CheckpointRef::Shared(checkpoint.index)
        } else {
            CheckpointRef::Coded(checkpoint.index, self.cuts.encode(&checkpoint.cut))
        }
    }

    /// A ledger update has carried this checkpoint, in either direction.
    pub fn share(&mut self, checkpoint: &Checkpoint) {
        if self.shared(checkpoint.index).is_none() {
            self.shared.push_back(checkpoint.clone());
            self.shared.drain(..self.shared.len().saturating_sub(SHARED_KEPT));
        }
    }

    pub fn shared(&self, index: Index) -> Option<&Checkpoint> {
        self.shared.iter().find(|shared| shared.index == index)
    }
}
