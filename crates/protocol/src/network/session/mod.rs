//! A session gives two neighbours two reliable, ordered streams of messages each way: the [`Channel`]s.
//!
//! It survives any outage: nothing times out, and since [`Session::room`] closes when acknowledgements stop, little is
//! held meanwhile. It ends only when one end says so, or restarts.

mod collapse;
mod congestion;
mod credit;
mod growth;
mod hold;
mod inbox;
mod incoming;
mod lane;
mod liveness;
mod mtu;
mod outbox;
mod outgoing;
mod pace;
mod parity;
mod path;
mod rtt;
mod terms;

pub use incoming::{Garbled, ReadAccess, Reader};
pub use lane::{Channel, Lane};
pub use pace::{Pacer, TurnLength};
pub use terms::Terms;

use super::traffic::Traffic;
use super::wire::{
    Bare, Data, MAX_PACKET_BYTES, NARROW_PACKET_BYTES, OVERHEAD_BYTES, Parity, Segment, SessionId, Urgency,
};
use crate::counts::Counts;
use crate::time::Time;
use congestion::Congestion;
use credit::Credit;
use hold::Hold;
use inbox::{ACK_EVERY_BYTES, Inbox};
use liveness::{Lateness, Liveness};
use mtu::Mtu;
use outbox::{Feedback, Outbox};
use parity::{Guard, even_share};
use rtt::Rtt;
use std::ops::Range;
use std::time::Duration;

/// An acknowledgement of its own costs as much as some twenty edits, so it waits for a packet to ride on.
const ACK_DELAY: Duration = Duration::from_millis(400);
const LOCAL_ACK_DELAY: Duration = Duration::from_millis(200);
/// On a steady link, a packet leaves anyway within this long of the last that came.
const STEADY_HOLD: Duration = Duration::from_millis(600);
/// A socket's buffer has to hold what a neighbour on the same network sends in one go.
const LOCAL_WINDOW_BYTES: u64 = 128 << 10;
/// A fifth of a second of the link's rate is worth queueing, within these bounds.
const QUEUE_BYTES: (u64, u64) = (1200, 256 << 10);
/// The probes of a few stalled links would fill an uplink like this, so there they take turns with the data of the others.
const VERY_THIN_BYTES_PER_SECOND: u64 = 2_000;
/// A probe carries bytes that are waiting only if it is cheap to lose: an outage swallows thousands.
const TAIL_BYTES: u64 = 1200;
/// A link is congested once this much waits, or on a thin one, this many seconds' worth.
const CONGESTED_BYTES: u64 = 512 << 10;
const CONGESTED_SECONDS: u64 = 30;
/// No more than this much lag widens the window, since all of it may wait in the other end's socket.
const WINDOW_LAG: Duration = Duration::from_secs(4);
/// Whatever has been crossing for longer than this is a transfer, and not worth beginning again.
const SHORTEST_TRANSFER: Duration = Duration::from_secs(2);
const HEADER_ROOM_BYTES: usize = 40;

pub struct Session {
    id: SessionId,
    local: bool,
    inbox: Inbox,
    outbox: Outbox,
    hold: Hold,
    /// Bytes count for more than time: messages may be held, and there are no parities or early pings.
    is_metered: bool,
    guard: Guard,
    congestion: Congestion,
    mtu: Mtu,
    rtt: Rtt,
    liveness: Liveness,
    /// `None` if the other end is trusted.
    credit: Option<Credit>,
    window_bytes: u64,
    widest_window_bytes: u64,
    our_lag: Duration,
    their_lag: Duration,
    /// When the sender began on something that takes many messages.
    pub transfer_since: Option<Time>,
    /// How much of [`Session::sent_bytes`] was for the background channel.
    pub background_bytes: u64,
}

impl Session {
    pub fn new(now: Time, terms: &Terms) -> Session {
        let mut session = Session {
            id: terms.id,
            local: terms.local,
            inbox: Inbox::new(now, ack_delay(terms.local)),
            outbox: Outbox::default(),
            hold: Hold::default(),
            is_metered: false,
            guard: Guard::default(),
            congestion: Congestion::new(now, terms),
            mtu: Mtu::default(),
            rtt: Rtt::new(terms.rtt),
            liveness: Liveness::new(now, terms.dials, terms.local),
            credit: None,
            window_bytes: 0,
            widest_window_bytes: 0,
            our_lag: Duration::ZERO,
            their_lag: Duration::ZERO,
            transfer_since: None,
            background_bytes: 0,
        };
        session.size_window(0);
        session
    }

    fn size_window(&mut self, delivered_bytes: u64) {
        self.liveness.suit_probes_to(self.bytes_per_second().div_ceil(125) as u32, self.rtt.usual());
        let mut window_bytes =
            self.congestion.window_bytes(ack_delay(self.local), ACK_EVERY_BYTES as u64, self.lag().min(WINDOW_LAG));
        // Late answers widen the window. But they may mean a failover, after which all that was sent holds up what follows.
        // So a window that is in use breaks new ground only as fast as bytes arrive.
        if self.outbox.unacknowledged_bytes() > self.window_bytes / 2 {
            window_bytes = window_bytes.min(self.widest_window_bytes + delivered_bytes);
        }
        self.window_bytes = if self.local { window_bytes.min(LOCAL_WINDOW_BYTES) } else { window_bytes };
        self.widest_window_bytes = self.widest_window_bytes.max(self.window_bytes);
    }

    /// One that is not trusted is sent only what it has [`Credit`] for.
    pub fn set_access(&mut self, access: ReadAccess) {
        self.credit = (access != ReadAccess::Full).then(|| self.credit.take().unwrap_or_default());
    }

    /// Whether either end's site is. That means nothing inside a site.
    pub fn set_metered(&mut self, is_metered: bool) {
        self.is_metered = is_metered && !self.local;
        self.liveness.is_metered = self.is_metered;
    }

    pub fn is_metered(&self) -> bool {
        self.is_metered
    }

    /// Whether a packet is about to leave, on which more could ride.
    pub fn is_sending(&self, now: Time) -> bool {
        self.inbox.ack_at() != Time::NEVER
            || now >= self.liveness.probe_at().min(self.hold.deadline())
            || self.is_backlogged()
    }

    pub fn allow_for_our_lag(&mut self, lag: Duration) {
        self.our_lag = lag;
        self.liveness.allow_for([self.our_lag, self.their_lag]);
    }

    pub fn allow_for_their_lag(&mut self, lag: Duration) {
        self.their_lag = lag;
        self.liveness.allow_for([self.our_lag, self.their_lag]);
    }

    /// How much later than between sound peers an answer may be heard.
    pub fn lag(&self) -> Duration {
        self.our_lag + self.their_lag
    }

    /// Has a link that [is failing](Self::is_failing) count as stalled.
    pub fn give_up(&mut self, now: Time) {
        self.liveness.give_up(now);
    }

    pub fn their_lag(&self) -> Duration {
        self.their_lag
    }

    pub fn id(&self) -> SessionId {
        self.id
    }

    pub fn is_local(&self) -> bool {
        self.local
    }

    pub fn is_stalled(&self) -> bool {
        self.liveness.is_stalled()
    }

    pub fn is_suspect(&self) -> bool {
        self.liveness.is_suspect()
    }

    /// It has fallen silent, and has let a packet go unanswered too. So this is more than a lull in the traffic.
    pub fn is_failing(&self) -> bool {
        self.liveness.is_suspect() && self.liveness.is_overdue()
    }

    /// The stretch of that stream which the other end has yet to read, as far as it has text.
    pub fn undelivered(&self, channel: Channel) -> Range<u64> {
        self.outbox.undelivered_text(channel)
    }

    /// Whether some of what the other end sent was thrown away unread, as all that follows it will be.
    pub fn has_discarded(&self) -> bool {
        self.inbox.has_discarded()
    }

    /// How long the oldest unfinished transfer, either way, had been going when the other end was last heard. Zero if
    /// there is none.
    pub fn time_in_transfer(&self) -> Duration {
        let began = [self.transfer_since, self.inbox.receiving_since(), self.outbox.sending_since()];
        let time = began.into_iter().flatten().min().map(|began| self.heard_at() - began);
        time.filter(|&time| time > SHORTEST_TRANSFER).unwrap_or_default()
    }

    pub fn heard_at(&self) -> Time {
        self.liveness.heard_at()
    }

    pub fn rtt(&self) -> Duration {
        self.rtt.usual()
    }

    pub fn bytes_per_second(&self) -> u64 {
        self.congestion.pacer.bytes_per_second()
    }

    /// Headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.outbox.sent_bytes
    }

    /// Headers included.
    pub fn received_bytes(&self) -> u64 {
        self.inbox.received_bytes
    }

    /// Call it for each of the session's packets, before it is read.
    pub fn count_received(&mut self, packet_bytes: usize) {
        self.inbox.received_bytes += (packet_bytes + OVERHEAD_BYTES) as u64;
        self.credit.iter_mut().for_each(|credit| credit.earn(packet_bytes + OVERHEAD_BYTES));
    }

    /// In bytes a second.
    pub fn capacity(&self) -> u64 {
        self.congestion.capacity()
    }

    pub fn queued_bytes(&self) -> u64 {
        self.outbox.queued_bytes()
    }

    /// If the other end could be reached at some moment, two probes would have been answered this long after it.
    pub fn patience(&self, now: Time) -> Duration {
        self.liveness.patience(now, &self.rtt)
    }

    /// How often it is probed while it is silent. That allows for how thin the link is, and whether anyone is waiting.
    pub fn probe_interval(&self, now: Time) -> Duration {
        self.liveness.probe_interval(now)
    }

    /// There is reason to think that the link has failed. Probes it, unless it has just been heard.
    pub fn doubt(&mut self, now: Time) {
        if now - self.liveness.heard_at() > self.rtt.longest() + self.lag() {
            self.liveness.doubt(now);
        }
    }

    /// Probes this silent link less often: the peers beyond it are back by another way, so nobody is waiting for it.
    pub fn expect_little(&mut self) {
        self.liveness.expect_little();
    }

    /// Whether packets pass so often that a little more can ride on them.
    pub fn is_busy(&self) -> bool {
        self.liveness.is_busy()
    }

    pub fn is_backlogged(&self) -> bool {
        self.ready_channel().is_some()
    }

    /// Whether the next packet of data has nothing but the background channel's bytes.
    pub fn has_only_background(&self) -> bool {
        !self.outbox.has_bulk_text() && self.ready_channel() == Some(Channel::Bulk)
    }

    pub fn has_text_backlog(&self) -> bool {
        self.is_backlogged() && !self.has_only_background()
    }

    /// Call it before each packet. Returns whether bulk has been passed over for too long.
    pub fn age_bulk(&mut self, now: Time) -> bool {
        self.outbox.age_bulk(now)
    }

    /// That of the next packet of data, if only the pace holds it back.
    pub fn ready_channel(&self) -> Option<Channel> {
        self.outbox.ready_channel(self.window_bytes).filter(|_| !self.liveness.is_stalled() && !self.hold.is_holding())
    }

    /// So much is waiting that messages which can be repeated later should not join it.
    pub fn is_congested(&self) -> bool {
        self.outbox.stream(Channel::Live).queued_bytes() > self.congestion_bytes()
    }

    pub fn congestion_bytes(&self) -> u64 {
        CONGESTED_BYTES.min(CONGESTED_SECONDS * self.bytes_per_second())
    }

    /// Whether the live stream has set out as far as that.
    pub fn has_sent(&self, offset: u64) -> bool {
        offset <= self.outbox.stream(Channel::Live).fresh_offset()
    }

    /// On a metered link the message [may wait](hold) until then, and on another busy one for a moment.
    pub fn send_by(&mut self, until: Time, lane: Lane, message: &[u8], traffic: &mut Traffic) {
        let framed_bytes = self.outbox.push(lane, message);
        if self.is_metered || !self.local && self.liveness.is_steady() {
            let until = if self.is_metered { until } else { until.min(self.heard_at() + STEADY_HOLD) };
            let queued_bytes = self.outbox.queued_bytes();
            self.hold.add(until, [queued_bytes - framed_bytes, queued_bytes]);
        } else {
            self.hold.release();
        }
        if !self.local {
            *match lane {
                Lane::Payload(_) | Lane::Background => &mut traffic.payload,
                Lane::Routed => &mut traffic.routed,
                Lane::Tree => &mut traffic.tree,
            } += framed_bytes;
        }
    }

    /// Whether a transfer to another site waits in some queue.
    pub fn is_queueing(&self, now: Time) -> bool {
        !self.local && !self.is_stalled() && self.congestion.is_queueing(now)
    }

    pub fn set_queueing_sessions(&mut self, sessions: u32) {
        self.congestion.queueing_sessions = if self.local { 1 } else { sessions.max(1) };
    }

    pub fn set_turn(&mut self, turn: TurnLength) {
        self.congestion.turn = turn;
    }

    /// It opens only when the queue is down to its last packet and a turn's worth, so that messages are not cut small.
    /// Bulk that waits takes no room from what is live.
    pub fn has_room(&self, channel: Channel) -> bool {
        let queued_bytes = match channel {
            Channel::Live => self.outbox.stream(channel).queued_bytes(),
            Channel::Bulk => self.outbox.queued_bytes(),
        };
        let is_doubtful = self.liveness.is_overdue() && self.outbox.flight_bytes() > 2 * TAIL_BYTES;
        let enough_bytes =
            MAX_PACKET_BYTES as u64 + self.congestion.pacer.bytes_in(self.congestion.turn).min(self.window_bytes / 2);
        !self.liveness.is_suspect() && !is_doubtful && queued_bytes < enough_bytes
    }

    /// Bytes worth queueing, given this session's share of the site's link.
    pub fn room(&self, channel: Channel, share_bytes_per_second: u64) -> usize {
        let rate =
            if self.local { self.bytes_per_second() } else { self.bytes_per_second().min(share_bytes_per_second) };
        if self.has_room(channel) {
            (rate / 5).min(self.window_bytes / 2).clamp(QUEUE_BYTES.0, QUEUE_BYTES.1) as usize
        } else {
            0
        }
    }

    /// Whether the other end has heard more than this one has said. The session can then never get back into step.
    pub fn is_outrun_by(&self, segment: &Segment<'_>) -> bool {
        self.outbox.is_outrun_by(&segment.ack)
    }

    pub fn receive(&mut self, now: Time, segment: &Segment<'_>, reader: &mut Reader<'_>) -> Result<(), Garbled> {
        // The other end was reverted with its memory, and would wait for those bytes for ever.
        if self.outbox.is_taken_back_by(&segment.ack) {
            return Err(Garbled);
        }
        let was_stalled = self.liveness.is_stalled();
        let resumes = self.liveness.hear(now);
        if let Some(feedback) = self.outbox.acknowledge(&segment.ack, self.rtt.usual()) {
            // An acknowledgement that sat out an outage says nothing about the round trip.
            let sent_at = feedback.sent_at.filter(|_| !was_stalled || segment.ack.delay_micros == 0);
            let sent_at = sent_at.filter(|_| !self.is_metered || segment.ack.is_delay_exact());
            let rtt = sent_at.map(|at| (now - at).saturating_sub(Duration::from_micros(segment.ack.delay_micros)));
            rtt.into_iter().for_each(|rtt| self.rtt.sample(now, rtt));
            // Nor does what the outage swallowed say anything about the link's rate.
            let measured = if was_stalled { Feedback { lost_packets: 0, ..feedback } } else { feedback };
            self.congestion.allow_for(self.our_lag);
            self.congestion.observe(now, &measured, segment.ack.arrival, rtt);
            if self.mtu.observe(now, &feedback) {
                self.congestion.forget_losses(now);
            }
            if feedback.lost_packets > 0 {
                self.hold.release();
            }
            self.guard.observe(feedback.delivered_packets, feedback.lost_packets);
            self.size_window(feedback.delivered_bytes);
            let overdue_at = self.outbox.oldest_in_flight().map_or(Time::NEVER, |sent_at| sent_at + self.rtt.longest());
            self.liveness.confirm(now, overdue_at.max(now) + ack_delay(self.local));
        }
        if was_stalled && (resumes || !self.liveness.is_stalled()) {
            self.resume(now);
        }
        let Some(data) = &segment.data else { return Ok(()) };
        // No timer watches over an unhurried packet. This probe would have acknowledged it, had it arrived.
        if data.urgency == Urgency::Probe && !self.liveness.is_expecting() {
            self.outbox.presume_lost(TAIL_BYTES);
        }
        if data.urgency == Urgency::Stalled {
            self.liveness.doubt(now);
        }
        self.inbox.receive(now, data, reader)
    }

    pub fn receive_bare(&mut self, now: Time, bare: &Bare<'_>, reader: &mut Reader<'_>) -> Result<(), Garbled> {
        if self.liveness.hear(now) {
            self.resume(now);
        }
        self.inbox.receive(now, &bare.data(), reader)
    }

    /// A stall is over.
    fn resume(&mut self, now: Time) {
        self.outbox.presume_lost(u64::MAX);
        self.congestion.forget_losses(now);
        self.liveness.start_afresh(now);
        self.guard.hurry(now);
    }

    /// Returns whether the parity filled a gap.
    pub fn repair(&mut self, now: Time, parity: &Parity<'_>, reader: &mut Reader<'_>) -> Result<bool, Garbled> {
        self.inbox.repair(now, parity, reader)
    }

    pub fn advance(&mut self, now: Time, counts: &mut Counts) {
        match self.liveness.advance(now, &self.rtt) {
            Lateness::Nothing => {}
            // If the last packet was lost, no later one will show the gap. So the first probe repeats it.
            Lateness::Overdue if self.outbox.flight_bytes() <= TAIL_BYTES => self.outbox.presume_lost(TAIL_BYTES),
            Lateness::Overdue => {}
            Lateness::Stalled => counts.bump("link stalled"),
        }
    }

    /// When [`Self::advance`] has work.
    pub fn deadline(&self) -> Time {
        self.liveness.deadline()
    }

    fn data_at(&self, uplink: &Pacer) -> Time {
        match (self.is_backlogged(), self.local) {
            (false, _) => Time::NEVER,
            (true, true) => self.congestion.free_at(),
            (true, false) => self.congestion.free_at().max(uplink.free_at()),
        }
    }

    fn probe_at(&self, uplink: &Pacer) -> Time {
        let takes_turns = self.is_stalled() && !self.local && uplink.bytes_per_second() < VERY_THIN_BYTES_PER_SECOND;
        if takes_turns { self.liveness.probe_at().max(uplink.free_at()) } else { self.liveness.probe_at() }
    }

    /// Whatever goes to an untrusted key takes its turn on the uplink, so that those cannot crowd out the members.
    fn allowed_at(&self, uplink: &Pacer) -> Time {
        match &self.credit {
            Some(credit) if credit.is_spent() => Time::NEVER,
            Some(_) => uplink.free_at(),
            None => Time::default(),
        }
    }

    /// When [`Self::next_packet`] has one.
    pub fn packet_at(&self, uplink: &Pacer) -> Time {
        let due_at =
            self.data_at(uplink).min(self.probe_at(uplink)).min(self.inbox.ack_at()).min(self.guard.parity_at());
        due_at.min(self.hold.deadline()).max(self.allowed_at(uplink))
    }

    /// Data waits for this session's pace and for the `uplink` that all sessions with other sites share. Probes,
    /// acknowledgements and parities wait for neither, unless the uplink is very thin.
    pub fn next_packet(&mut self, now: Time, uplink: &mut Pacer, traffic: &mut Traffic) -> Option<Vec<u8>> {
        if now < self.allowed_at(uplink) {
            return None;
        }
        let unmetered = &mut Traffic::default();
        let traffic = if self.local { unmetered } else { traffic };
        let is_background = self.has_only_background();
        let packet = self.next_parity(now, traffic).or_else(|| self.next_segment(now, uplink, traffic))?;
        let cost = packet.len() + OVERHEAD_BYTES;
        self.outbox.sent_bytes += cost as u64;
        self.background_bytes += if is_background { cost as u64 } else { 0 };
        self.credit.iter_mut().for_each(|credit| credit.spend(cost));
        self.congestion.pacer.charge(now, cost, self.congestion.turn);
        if !self.local {
            uplink.charge(now, cost, self.congestion.turn);
        }
        if self.outbox.queued_bytes() == 0 {
            self.congestion.note_sent_all(now);
        } else if self.data_at(uplink) > now && !self.is_stalled() {
            self.congestion.note_backlog(now);
        }
        Some(packet)
    }

    fn next_parity(&mut self, now: Time, traffic: &mut Traffic) -> Option<Vec<u8>> {
        let (bytes, columns) = self.outbox.parity(&self.guard.close(now)?)?;
        let packet = Parity { session: self.id.at_the_other_end(), bytes, columns: &columns }.encode();
        traffic.redundant += (packet.len() + OVERHEAD_BYTES) as u64;
        Some(packet)
    }

    fn next_segment(&mut self, now: Time, uplink: &Pacer, traffic: &mut Traffic) -> Option<Vec<u8>> {
        let is_leaving = || now >= self.hold.deadline().min(self.probe_at(uplink)).min(self.inbox.ack_at());
        let only_rides = self.hold.is_holding() && is_leaving() && self.hold.release();
        let has_data = now >= self.data_at(uplink);
        let urgency = if now >= self.probe_at(uplink) { self.liveness.take_urgency(now) } else { Urgency::Ordinary };
        let decides_trial = has_data && self.congestion.resume();
        let urgency = if decides_trial && urgency == Urgency::Ordinary { Urgency::Probe } else { urgency };
        let is_numbered = has_data || urgency != Urgency::Ordinary;
        let is_unhurried = only_rides && has_data && urgency == Urgency::Ordinary && !self.liveness.is_expecting();
        let is_unhurried = is_unhurried && self.mtu.packet_bytes(now) == MAX_PACKET_BYTES;
        if !is_numbered && now < self.inbox.ack_at() {
            return None;
        }
        // Parities spare a lost packet its round trip, but a long transfer is better off with their share of the link.
        // That does not hold for the background channel, for whose sake no text may wait longer.
        let is_in_bulk = self.congestion.is_in_bulk(now) && !self.outbox.ends_in_background();
        let is_hurried = self.guard.is_hurried(now);
        let is_worth_it = self.guard.is_needed(self.rtt.usual()) && (is_hurried || !is_in_bulk);
        let channel = self.ready_channel().filter(|_| has_data).unwrap_or(Channel::Live);
        let is_guarded = has_data && channel == Channel::Live && !self.local && !self.is_metered && is_worth_it;
        let repeated = if is_guarded { self.outbox.repeatable_bytes() } else { 0 };
        let (fresh, next) = (self.outbox.stream(channel).fresh_offset(), self.outbox.stream(channel).next_offset());
        let (content, offset) = (self.outbox.content(channel), if has_data { next - repeated } else { fresh });
        let (number, said) = (self.outbox.next_number(), if is_unhurried { Urgency::Unhurried } else { urgency });
        let data = is_numbered.then_some(Data { urgency: said, content, number, offset, bytes: &[] });
        let waiting = if has_data { self.outbox.stream(channel).queued_bytes() + repeated } else { 0 };
        let mut packet = Vec::with_capacity(MAX_PACKET_BYTES.min(HEADER_ROOM_BYTES + waiting as usize));
        let (session, owes_ack) = (self.id.at_the_other_end(), self.inbox.ack_at() != Time::NEVER);
        if has_data && said == Urgency::Ordinary && !owes_ack && self.has_only_background() {
            Bare { session, number, offset, bytes: &[] }.encode(&mut packet);
        } else {
            Segment { session, ack: self.inbox.acknowledge(now), data }.encode(&mut packet);
        }
        *if has_data { &mut traffic.headers } else { &mut traffic.keepalive } += (packet.len() + OVERHEAD_BYTES) as u64;

        if has_data {
            // Whether the other end is there must not hang on how wide the path is.
            let mut packet_bytes = if urgency != Urgency::Ordinary || self.liveness.is_overdue() {
                NARROW_PACKET_BYTES
            } else if next < fresh {
                self.mtu.resent_packet_bytes(now)
            } else {
                self.mtu.packet_bytes(now)
            };
            // A live message may have to wait for this packet, which on a trickle should not take many seconds.
            if channel == Channel::Bulk {
                packet_bytes = packet_bytes.min((self.capacity() as usize).max(NARROW_PACKET_BYTES));
            }
            // Behind a backlog more keeps coming, and fills them all.
            if is_guarded && !self.congestion.has_backlog(now) {
                packet_bytes = packet.len() + even_share(waiting as usize, packet_bytes.saturating_sub(packet.len()));
            }
            let carried = self.outbox.fill(now, channel, &mut packet, packet_bytes, repeated);
            self.credit.iter_mut().for_each(|credit| credit.discount(carried.end - carried.start));
            traffic.resent += carried.end.min(fresh) - carried.start;
            traffic.redundant += repeated;
            let covered = if is_hurried { carried } else { fresh..carried.end };
            if is_guarded && !covered.is_empty() {
                self.guard.cover(now, covered, self.outbox.stream(channel).queued_bytes() == 0);
            }
        } else if is_numbered {
            self.outbox.record_ping(now);
        }
        if is_numbered && !is_unhurried {
            let held_for = if urgency == Urgency::Ordinary { ack_delay(self.local) } else { Duration::ZERO };
            let crossing = self.congestion.pacer.time_for((packet.len() + OVERHEAD_BYTES) as u64);
            self.liveness.expect(now, now + (self.rtt.longest() + held_for + crossing));
        }
        Some(packet)
    }
}

fn ack_delay(local: bool) -> Duration {
    if local { LOCAL_ACK_DELAY } else { ACK_DELAY }
}
