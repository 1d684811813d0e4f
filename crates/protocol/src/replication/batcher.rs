//! The sending end of a link: it decides when a batch leaves, and by which channel.
//!
//! What someone is waiting for goes live, and so does all else while the link keeps up. When it does not, the rest is
//! **deferred** to the low-priority queue. A short queue fills up live batches. A long one goes as bulk, which live messages
//! overtake even after it has set out.

use super::backlog::{Backlog, BacklogWarning};
use super::channel::ChannelWriter;
use super::context::LinkContext;
use super::dates::{CLOSELY, ROUGHLY};
use super::large_change::LargeChange;
use super::low_priority::{LowPriorityQueue, Place};
use super::message::{CheckpointRef, CodedCut, Message};
use super::old_streams::Offers;
use super::outgoing::Outgoing;
use super::patience::{Patience, Price, Reader};
use super::shared::SharedCheckpoints;
use super::their_parts::TheirParts;
use crate::change::{Change, DocId};
use crate::codec::{ChangeEncoder, Coding, Prediction};
use crate::config::Thresholds;
use crate::ledger::Checkpoint;
use crate::network::{Channel, FAST_LINK_KBIT, LinkId, MAX_PACKET_BYTES, Network, is_strained};
use crate::store;
use crate::time::Time;
use driftline_text::Version;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The least time between two batches. A packet's headers cost as much as thirty keystrokes, and a sync at each end.
const THIN_LINK_PACE: Duration = Duration::from_millis(200);
const FAST_LINK_PACE: Duration = Duration::from_millis(100);
/// Beside bulk, each live batch takes a packet of its own. They are spaced so that their headers take a twentieth of the link
/// at most, or else a second apart.
const PACE_AT_ONE_KBIT: Duration = Duration::from_secs(16);
const SLOWEST_PACE: Duration = Duration::from_secs(1);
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
/// A change that is this many times what may gather would hold up the other open documents for seconds.
const HUGE_CHANGE_CAPACITIES: usize = 4;
const STRAINED_CAPACITIES: usize = 30;
/// A link that shares its coder defers nothing until two fifths of a second have gathered, or so many full batches.
const IN_STEP_BYTES_PER_KBIT: usize = 50;
const IN_STEP_BATCHES: usize = 4;
/// Whatever is short passes a transfer that has longer than this to go.
const LONG_SECONDS: usize = 5;
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A fast link becomes thin only under this rate.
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
    pub fn coding(self) -> Coding {
        if self == Medium::Local { Coding::Plain } else { Coding::Entropy }
    }

    pub fn between_sites(rate_kbit: u32) -> Medium {
        if rate_kbit < FAST_LINK_KBIT { Medium::Thin } else { Medium::Fast }
    }
}

pub struct Batcher {
    pub link: LinkId,
    pub medium: Medium,
    thresholds: Thresholds,
    live: ChannelWriter,
    /// None while no bulk is on its way.
    bulk: Option<Box<ChannelWriter>>,
    pub low_priority: LowPriorityQueue,
    /// A queue that has been long goes as bulk to its end. So under a light load a pause follows, in which that arrives.
    bulk_through: Place,
    /// Even a long queue goes live, as the link has room, unless it has a large change or the bulk channel is open already.
    pub spares_bulk: bool,
    /// So many children are behind that long replays go as [recordings](crate::catch_up::Recording).
    pub takes_recordings: bool,
    /// The last to be taken from that queue, until all of it has been handed to the link.
    large: Option<LargeChange>,
    pub their_parts: TheirParts,
    /// More than this is long, at the rate that the link was last found to have.
    pub long_bytes: usize,
    /// Checkpoints that the neighbour holds once the low-priority queue has arrived so far: the next, and the newest.
    holds: VecDeque<(Place, Checkpoint)>,
    pub shared: SharedCheckpoints,
    pub offers: Offers,
    warning: BacklogWarning,
    /// The later entries of the low-priority queue may rest on the live batch.
    batch_began: Place,
    last_batch: Time,
    /// Someone is likely to be waiting for what has gathered.
    is_hurried: bool,
    /// What has gathered leaves no sooner, unless another packet does.
    held_until: Time,
    patience: Patience,
}

impl Batcher {
    pub fn new(now: Time, link: LinkId, medium: Medium, thresholds: Thresholds) -> Batcher {
        Batcher {
            link,
            medium,
            thresholds,
            live: ChannelWriter::live(now, link, medium.coding()),
            bulk: None,
            low_priority: LowPriorityQueue::default(),
            bulk_through: Place::default(),
            spares_bulk: false,
            takes_recordings: false,
            large: None,
            their_parts: TheirParts::default(),
            long_bytes: usize::MAX,
            holds: VecDeque::new(),
            shared: SharedCheckpoints::default(),
            offers: Offers::new(&thresholds),
            warning: BacklogWarning::default(),
            batch_began: Place::default(),
            last_batch: Time::default(),
            is_hurried: false,
            held_until: Time::default(),
            patience: Patience::default(),
        }
    }

    /// The link may turn out to be faster or slower than was expected, or fail over.
    pub fn follow_rate(&mut self, network: &Network) {
        let rate_kbit = network.rate_kbit(self.link);
        self.long_bytes = (LONG_SECONDS * 125 * rate_kbit as usize).max(self.thresholds.piece_bytes);
        if self.medium == Medium::Thin || (self.medium == Medium::Fast && rate_kbit < THIN_LINK_KBIT) {
            self.medium = Medium::between_sites(rate_kbit);
        }
    }

    /// On a busy link it leaves with the next batch, since a packet of its own would cost thirty times as much.
    pub fn relay(&mut self, now: Time, backlog: Backlog, network: &mut Network) {
        let has_turned = std::mem::replace(&mut self.warning.relayed, backlog).held_back != backlog.held_back;
        // A mate hears that nothing is held back any longer only after the changes that were.
        if has_turned {
            self.send_batch(now, network);
        } else if now - self.last_batch > IDLE_AFTER {
            self.warn(network);
        }
    }

    fn warn(&mut self, network: &mut Network) {
        if let Some(backlog) = self.warning.news() {
            network.send(self.link, Channel::Live, store::encode(&Message::Backlog(backlog)));
        }
    }

    pub fn is_thin(&self) -> bool {
        self.medium == Medium::Thin
    }

    pub fn has_room(&self, channel: Channel, network: &Network) -> bool {
        network.room(self.link, channel) > 0
    }

    /// Adds it to the live batch. Its document must not be in transit.
    pub fn push(&mut self, change: &Outgoing, prediction: Option<Prediction>, cx: &mut LinkContext) {
        if self.is_large(change) {
            let mut large = self.begin_large(Channel::Live, change.doc, change.change.clone(), cx);
            while large.unsent_bytes() > 0 {
                self.live.send(&large.next_piece(self.thresholds.piece_bytes), cx.network);
            }
            return;
        }
        self.date(Channel::Live, change.doc, cx);
        if self.live.is_empty() {
            self.batch_began = self.low_priority.end();
        }
        self.live.push(change, prediction, cx);
        self.held_until = Time::default();
        if self.medium != Medium::Local {
            self.live.cut_at(self.thresholds.piece_bytes);
        }
    }

    /// Whether it goes by itself, in pieces.
    pub fn is_large(&self, change: &Outgoing) -> bool {
        change.unpacked_bytes > self.thresholds.limits.small_change_bytes
    }

    fn begin_large(&mut self, channel: Channel, doc: DocId, change: Change, cx: &mut LinkContext) -> LargeChange {
        let (name, coding) = (cx.docs.identity(doc).clone(), self.medium.coding());
        let (large, message) = LargeChange::begin((doc, &name), change, coding, &mut self.their_parts, cx);
        if self.is_thin() {
            // The link may have become far slower than it was last found to be, and a later warning would queue behind the change.
            self.warning.has_wanted |= channel == Channel::Live;
            self.begin_warning(cx.network);
            self.warn(cx.network);
        }
        self.writer(channel, cx.network).flush(cx.network);
        self.date(channel, doc, cx);
        self.writer(channel, cx.network).send(&message, cx.network);
        large
    }

    /// When the large change that is not all sent began to go.
    pub fn sending_since(&self) -> Option<Time> {
        self.large.as_ref().map(|large| large.began)
    }

    /// Whether a large change will take the bulk channel for long.
    pub fn has_long_change(&self) -> bool {
        self.large.as_ref().is_some_and(|large| large.unsent_bytes() > self.long_bytes)
    }

    pub fn batch_bytes(&self) -> usize {
        self.live.batch_bytes()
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
        self.capacity_at(network.rate_kbit(self.link))
    }

    /// The same for the live batch, which all that follows has to wait for. A relay's children share its uplink.
    /// While it takes recordings, a flood is better owed, and then coded once for all of them.
    pub fn live_capacity(&self, network: &Network) -> usize {
        if self.takes_recordings { 0 } else { self.capacity_at(network.share_kbit(self.link)) }
    }

    fn capacity_at(&self, rate_kbit: u32) -> usize {
        let batches = (rate_kbit / KBIT_PER_BATCH).clamp(1, MOST_THIN_BATCHES);
        if self.is_thin() { self.thresholds.batch_bytes * batches as usize } else { self.full_batch() }
    }

    /// Adds a change that has just been made, or has just arrived, to the live batch.
    pub fn push_news(
        &mut self,
        change: &Outgoing,
        prediction: Option<Prediction>,
        (reader, price): (Reader, Price),
        cx: &mut LinkContext,
    ) {
        let until = self.patience.until(cx.now, reader, price);
        let held_until = if self.live.is_empty() { until } else { self.held_until.min(until) };
        self.push(change, prediction, cx);
        self.held_until = held_until;
        self.is_hurried |= reader != Reader::Nobody;
    }

    /// Adds a change that the neighbour does not need, so as to stay [in step](super::fanout).
    pub fn push_echo(&mut self, prediction: Prediction, cx: &mut LinkContext) {
        if self.live.is_empty() {
            (self.batch_began, self.held_until) = (self.low_priority.end(), Time::default());
        }
        self.live.push_echo(prediction, cx);
    }

    /// The live channel's.
    pub fn encoder(&self) -> &ChangeEncoder {
        &self.live.changes
    }

    pub fn encoder_mut(&mut self) -> &mut ChangeEncoder {
        &mut self.live.changes
    }

    /// Whether so much more could go live, and not hold up what follows for long.
    pub fn keeps_up_with(&self, bytes: usize, network: &Network) -> bool {
        let in_time = network.share_kbit(self.link) as usize * IN_STEP_BYTES_PER_KBIT;
        !self.has_any_in_transit() && self.batch_bytes() + bytes < in_time.min(IN_STEP_BATCHES * self.full_batch())
    }

    pub fn send_if_full(&mut self, now: Time, network: &mut Network) {
        if self.batch_bytes() >= self.full_batch() && self.has_room(Channel::Live, network) {
            self.send_batch(now, network);
        }
    }

    pub fn batch_due(&self, now: Time, network: &Network) -> Time {
        let is_held = now < self.held_until && !network.is_sending(now, self.link);
        if is_held { self.paced_until(network).max(self.held_until) } else { self.paced_until(network) }
    }

    fn paced_until(&self, network: &Network) -> Time {
        let fills_a_packet = self.batch_bytes() >= MAX_PACKET_BYTES;
        match self.medium {
            _ if self.batch_bytes() == 0 => Time::NEVER,
            Medium::Thin if self.is_hurried && fills_a_packet => self.last_batch,
            Medium::Thin if self.bulk.is_some() => {
                let pace = PACE_AT_ONE_KBIT / network.rate_kbit(self.link).max(1);
                self.last_batch + pace.clamp(THIN_LINK_PACE, SLOWEST_PACE)
            }
            Medium::Thin => self.last_batch + THIN_LINK_PACE,
            _ if self.is_hurried => self.last_batch + HURRIED_PACE,
            Medium::Local => self.last_batch + LOCAL_PACE,
            Medium::Fast => self.last_batch + FAST_LINK_PACE,
        }
    }

    pub fn send_batch(&mut self, now: Time, network: &mut Network) {
        self.warn_if_behind(network);
        if self.batch_bytes() > 0 {
            network.unhurried(self.held_until, |network| self.live.flush(network));
            if !self.is_hurried {
                self.patience.note_unwanted_batch(now);
            }
            (self.last_batch, self.is_hurried) = (now, false);
        }
        self.end_warning(network);
    }

    fn warn_if_behind(&mut self, network: &mut Network) {
        let waiting_bytes = self.batch_bytes() + self.deferred_bytes();
        if waiting_bytes > self.full_batch() && waiting_bytes > self.capacity(network) + self.full_batch() {
            self.warning.has_wanted |= self.batch_bytes() > self.full_batch();
            self.begin_warning(network);
        }
    }

    fn begin_warning(&mut self, network: &mut Network) {
        self.warning.until = self.low_priority.end();
        if self.warning.queued == 0 {
            self.warning.queued = self.low_priority.in_transit().len().max(1) as u32;
            self.warn(network);
        }
    }

    /// Warns of what has been in transit for long, and says whether any of the `wanted` documents is.
    pub fn warn_if_late(&mut self, now: Time, wanted: &BTreeSet<DocId>, network: &mut Network) {
        self.warning.has_wanted = self.batch_bytes() > self.full_batch() || self.low_priority.has_any_of(wanted);
        if self.warning.is_late(now, &self.low_priority) {
            self.begin_warning(network);
        }
        if self.warning.queued > 0 && network.is_alive(self.link) {
            self.warn(network);
        }
    }

    fn end_warning(&mut self, network: &mut Network) {
        if self.low_priority.has_arrived(self.warning.until) && self.batch_bytes() <= self.full_batch() {
            self.warning.queued = 0;
        }
        self.warn(network);
    }

    /// Sends it live, after the live changes that came before it. Returns its size.
    pub fn send(&mut self, now: Time, network: &mut Network, message: &Message) -> usize {
        self.send_batch(now, network);
        self.live.send(message, network)
    }

    /// The same for what nobody is waiting for. On a metered link it takes no packet of its own.
    pub fn send_unhurried(&mut self, now: Time, network: &mut Network, message: &Message) -> usize {
        self.send_batch(now, network);
        network.unhurried(Time::NEVER, |network| self.live.send(message, network))
    }

    /// Must come before a base of this document, on the same channel.
    pub fn date(&mut self, channel: Channel, doc: DocId, cx: &mut LinkContext) {
        let tolerance = if self.is_thin() { ROUGHLY } else { CLOSELY };
        self.writer(channel, cx.network).date(doc, tolerance, cx);
    }

    fn writer(&mut self, channel: Channel, network: &mut Network) -> &mut ChannelWriter {
        match channel {
            Channel::Live => &mut self.live,
            Channel::Bulk => self.bulk.get_or_insert_with(|| Box::new(self.live.begin_bulk(network))),
        }
    }

    /// How to name a checkpoint to the neighbour. These must be sent in the order that they are made.
    pub fn mention(&mut self, checkpoint: &Checkpoint) -> CheckpointRef {
        if self.shared.may_name(checkpoint.index) {
            CheckpointRef::Shared(checkpoint.index)
        } else {
            CheckpointRef::Coded(checkpoint.index, self.code_cut(&checkpoint.cut))
        }
    }

    /// For the live channel, likewise.
    pub fn code_cut(&mut self, cut: &Arc<Version>) -> CodedCut {
        let is_long = cut.stream_count() > self.live.cuts.most_streams() + self.thresholds.group_streams / 2;
        let after = self.shared.last().filter(|_| is_long).inspect(|it| self.live.cuts.know(it.cut.clone()));
        CodedCut { after: after.map(|it| it.index), bytes: self.live.code_cut(cut, &mut self.offers, self.long_bytes) }
    }

    /// How to name one on either channel. Bulk may be overtaken by any number of ledger updates, so it counts on none.
    pub fn mention_on(&mut self, channel: Channel, checkpoint: &Checkpoint, network: &mut Network) -> CheckpointRef {
        match channel {
            Channel::Live => self.mention(checkpoint),
            Channel::Bulk => {
                let bulk = self.bulk.get_or_insert_with(|| Box::new(self.live.begin_bulk(network)));
                let bytes = bulk.code_cut(&checkpoint.cut, &mut self.offers, self.long_bytes);
                CheckpointRef::Coded(checkpoint.index, CodedCut { after: None, bytes })
            }
        }
    }
}

/// What nobody is waiting for.
impl Batcher {
    /// The channel for it. A site's own network is too quick to need a second.
    pub fn low_channel(&self) -> Channel {
        if self.medium == Medium::Local { Channel::Live } else { Channel::Bulk }
    }

    /// Whether the link is behind, or would be with this change, so that it should let the others pass.
    pub fn is_deferring(&self, change: &Outgoing) -> bool {
        let most_bytes = self.thresholds.low_priority_bytes * if self.is_thin() { 1 } else { FAST_LINK_BATCHES };
        self.is_large(change) || self.batch_bytes() >= most_bytes || self.has_any_in_transit()
    }

    /// Whether it must let others pass even if someone is waiting for it.
    pub fn is_huge(&self, change: &Outgoing, network: &Network) -> bool {
        // On strained links bulk waits for minutes, and all that followed in that document would wait with it.
        let capacities = if is_strained(network) { STRAINED_CAPACITIES } else { HUGE_CHANGE_CAPACITIES };
        self.is_large(change)
            && change.unpacked_bytes > (capacities * self.capacity(network)) as u64
            && self.low_channel() == Channel::Bulk
    }

    pub fn has_any_in_transit(&self) -> bool {
        !self.low_priority.has_arrived(self.low_priority.end())
    }

    pub fn has_room_in_low_priority(&self, network: &Network) -> bool {
        let capacities = if self.takes_recordings { 1 } else { LOW_PRIORITY_CAPACITIES };
        self.low_priority.bytes() < capacities * self.capacity(network)
    }

    /// Roughly what the queue will take on the link.
    fn deferred_bytes(&self) -> usize {
        self.low_priority.bytes() / LOW_PRIORITY_BYTES_PER_BYTE_SENT
    }

    /// Whether the queue is too long to go live.
    fn is_long(&self) -> bool {
        let may_go_live = self.spares_bulk && self.bulk.is_none() && !self.low_priority.has_large();
        self.deferred_bytes() > self.thresholds.batch_bytes && !may_go_live
    }

    /// Or is bound to open one, once a turn has time for it.
    pub fn has_bulk_channel(&self) -> bool {
        self.bulk.is_some() || self.low_priority.taken() < self.bulk_through
    }

    /// Whether some of the queue is to go as bulk now.
    pub fn has_bulk(&self) -> bool {
        self.large.is_some() || self.is_long() || self.low_priority.taken() < self.bulk_through
    }

    /// Sends pieces of the queue as bulk, while the link has room.
    pub fn send_bulk(&mut self, cx: &mut LinkContext) {
        self.warn_if_behind(cx.network);
        if self.is_long() {
            self.bulk_through = self.low_priority.end();
        }
        while self.has_bulk() && cx.has_time() && self.has_room(Channel::Bulk, cx.network) {
            cx.note_piece();
            self.send_bulk_batch(cx);
        }
    }

    fn send_bulk_batch(&mut self, cx: &mut LinkContext) {
        while self.large.is_none()
            && self.writer(Channel::Bulk, cx.network).batch_bytes() < self.thresholds.piece_bytes
            && let Some((doc, change)) = self.low_priority.take()
        {
            if self.low_priority.taken() > self.batch_began {
                self.live.flush(cx.network);
            }
            let outgoing = Outgoing::new(doc, &change);
            if self.is_large(&outgoing) {
                self.large = Some(self.begin_large(Channel::Bulk, doc, change, cx));
            } else {
                self.date(Channel::Bulk, doc, cx);
                self.writer(Channel::Bulk, cx.network).push(&outgoing, None, cx);
            }
        }
        if let Some(mut large) = self.large.take() {
            let piece = large.next_piece(self.thresholds.piece_bytes);
            self.writer(Channel::Bulk, cx.network).send(&piece, cx.network);
            if large.unsent_bytes() > 0 {
                return self.large = Some(large);
            }
        }
        self.writer(Channel::Bulk, cx.network).flush(cx.network);
        self.low_priority.note_sent(cx.network.undelivered(self.link, Channel::Bulk).end);
    }

    /// Hands all of the queue to the link as bulk, since a base is to follow. It must be short.
    pub fn make_way(&mut self, channel: Channel, cx: &mut LinkContext) {
        while channel == Channel::Bulk && (self.large.is_some() || self.low_priority.bytes() > 0) {
            self.send_bulk_batch(cx);
        }
    }

    /// The debt is paid. Its end follows the rest at once, and does not wait for that to arrive so as to go live.
    pub fn finish_bulk(&mut self) {
        if self.bulk.is_some() {
            self.bulk_through = self.low_priority.end();
        }
    }

    /// Sends part of a base, and says whose if it is the last.
    pub fn send_base(&mut self, channel: Channel, message: &Message, ends: Option<DocId>, cx: &mut LinkContext) {
        if channel == Channel::Live {
            self.send(cx.now, cx.network, message);
            return;
        }
        self.make_way(channel, cx);
        if ends.is_some() {
            self.live.flush(cx.network);
        }
        self.writer(channel, cx.network).send(message, cx.network);
        if let Some(doc) = ends {
            self.low_priority.pass_base(doc);
            self.low_priority.note_sent(cx.network.undelivered(self.link, channel).end);
        }
    }

    /// Whether the queue is short, and could go live without overtaking any bulk.
    pub fn has_remainder(&self, network: &Network) -> bool {
        self.low_priority.bytes() > 0 && self.is_bulk_over(network)
    }

    fn is_bulk_over(&self, network: &Network) -> bool {
        !self.has_bulk() && (self.bulk.is_none() || network.undelivered(self.link, Channel::Bulk).is_empty())
    }

    /// Goes back to one channel, if the bulk has arrived and little is left. Returns whether any of that went.
    pub fn send_remainder(&mut self, cx: &mut LinkContext) -> bool {
        if !self.is_bulk_over(cx.network) {
            return false;
        }
        let before = self.low_priority.bytes();
        if self.bulk.take().is_some() {
            self.send(cx.now, cx.network, &Message::EndBulk);
        }
        while self.low_priority.bytes() > 0 && cx.has_time() && self.has_room(Channel::Live, cx.network) {
            while self.batch_bytes() < self.thresholds.piece_bytes
                && let Some((doc, change)) = self.low_priority.take()
            {
                self.push(&Outgoing::new(doc, &change), None, cx);
            }
            cx.note_piece();
            self.low_priority.note_live();
            self.send_batch(cx.now, cx.network);
        }
        self.low_priority.bytes() < before
    }

    /// Tells the neighbour that it holds this checkpoint, once all that is in transit now has arrived.
    pub fn tell_holds(&mut self, checkpoint: Checkpoint) {
        self.holds.truncate(1);
        self.holds.push_back((self.low_priority.end(), checkpoint));
    }

    /// Takes note of the bulk that has arrived, and says what was waiting for that.
    pub fn follow_delivery(&mut self, now: Time, network: &mut Network) {
        if self.has_any_in_transit() {
            self.low_priority.note_delivered(network.undelivered(self.link, Channel::Bulk).start);
        }
        while let Some((_, checkpoint)) = self.holds.pop_front_if(|(place, _)| self.low_priority.has_arrived(*place)) {
            let message = Message::Holds(self.mention(&checkpoint));
            self.send_unhurried(now, network, &message);
        }
        if self.warning.queued > 0 {
            self.end_warning(network);
        }
    }

    /// The neighbour has subscribed afresh, and ignores what was in transit.
    pub fn forget_feed(&mut self, their_parts: TheirParts) {
        (self.large, self.their_parts) = (None, their_parts);
        (self.low_priority, self.holds, self.bulk_through, self.batch_began, self.warning.until) = Default::default();
    }

    /// What follows on either channel answers this subscription.
    pub fn begin_feed(&mut self, serial: u32, now: Time, network: &mut Network) {
        self.send(now, network, &Message::Feeding { serial });
        self.bulk.iter_mut().for_each(|bulk| _ = bulk.send(&Message::Feeding { serial }, network));
    }
}
