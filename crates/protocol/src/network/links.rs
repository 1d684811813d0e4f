//! The table of links. A hub has dozens and is polled for every packet, so it keeps each link's next deadline in one
//! short array, and looks into a link only when that has come.

use super::event::LinkId;
use super::offer::FolderHashes;
use super::offer::TOO_SLOW;
use super::overlay::{Advice, News, NewsHeard, NewsSent};
use super::queued::QueuedMail;
use super::session::{Channel, Lane, Pacer, ReadAccess, Session, TurnLength};
use super::traffic::Traffic;
use super::wire::SessionId;
use crate::identity::{Key, PeerId, PeerSet};
use crate::ledger::TicketProof;
use crate::time::Time;
use std::time::Duration;

/// Between two ships, each with its own satellite hop.
pub const USUAL_ROUND_TRIP: Duration = Duration::from_secs(2);

/// A link of this rate is fast, and any other between sites is thin.
pub const FAST_LINK_KBIT: u32 = 5_000;

const COUNT_QUEUEING_EVERY: Duration = Duration::from_millis(250);

/// What a link keeps if it is a side link.
#[derive(Clone, PartialEq)]
pub struct SideLink {
    /// Those of the other end.
    pub folders: FolderHashes,
    /// This end has opened it, and so decides whether it is still needed.
    pub is_ours: bool,
    /// It was opened to [catch up](super::suppliers), and both ends hold every folder.
    pub is_supply: bool,
}

/// One neighbour, as the network sees it: a session, and its place in the tree.
pub struct Link {
    pub id: LinkId,
    pub key: Key,
    /// `None` unless it is a member by our roster.
    pub peer: Option<PeerId>,
    pub access: ReadAccess,
    /// What it showed when it joined.
    pub invitation: Option<TicketProof>,
    /// It is our parent.
    pub upward: bool,
    pub side: Option<SideLink>,
    pub session: Session,
    /// Of the join that opened it, to tell a repeat of that from a new one.
    pub nonce: u32,
    /// What a child has reported.
    pub beneath: PeerSet,
    /// Some of those are at another site than the child's.
    pub relays: bool,
    /// The neighbour's last [`News::WayOut`].
    pub has_way_out: bool,
    pub news_sent: NewsSent,
    pub news_heard: NewsHeard,
    /// The last that passed, from the parent to the child.
    pub advice: Option<Advice>,
    pub mail: QueuedMail,
    pub background: Option<Box<super::pieces::Queues>>,
    pub told_lag: (Duration, bool),
    /// By its last [`News::Lag`].
    pub has_recovered: bool,
    /// The caller is to be woken when this channel has room.
    pub wants_room: Option<Channel>,
}

impl Link {
    pub fn has_wanted_room(&self) -> bool {
        self.wants_room.is_some_and(|channel| self.session.has_room(channel))
    }

    /// A fast link by which further sites are reached, as between hubs. Hundreds of peers may be waiting for what it carries.
    fn is_trunk(&self) -> bool {
        (self.upward || self.relays)
            && !self.session.is_local()
            && self.session.capacity() >= u64::from(FAST_LINK_KBIT) * 125
    }

    fn is_trunk_with_live_data(&self) -> bool {
        self.is_trunk() && self.session.ready_channel() == Some(Channel::Live)
    }

    pub fn is_guest(&self) -> bool {
        !self.upward && self.peer.is_none()
    }

    /// A child through which the members beneath it can be reached.
    pub fn is_branch(&self) -> bool {
        !self.upward && self.is_in_tree()
    }

    /// It leads to a member that answers, as a parent or a child.
    pub fn is_in_tree(&self) -> bool {
        self.peer.is_some() && self.side.is_none() && !self.session.is_stalled()
    }

    /// A child that takes a share of the uplink.
    pub fn is_remote_branch(&self) -> bool {
        self.is_branch() && !self.session.is_local()
    }

    /// Whether members at another site can be heard by way of it.
    pub fn leads_out(&self) -> bool {
        self.is_in_tree() && (self.has_way_out || !self.session.is_local())
    }

    pub fn tell(&mut self, news: &News, traffic: &mut Traffic) {
        self.tell_by(Time::default(), news, traffic);
    }

    pub fn tell_by(&mut self, until: Time, news: &News, traffic: &mut Traffic) {
        self.session.send_by(until, Lane::Tree, &postcard::to_allocvec(news).expect("news can be coded"), traffic);
    }

    pub fn ask_for_news(&mut self, traffic: &mut Traffic) {
        let question = self.news_heard.ask();
        self.tell(&question, traffic);
    }

    /// `lag` is this peer's own. A stalled link is told of it when it is back.
    pub fn allow_for_lag(&mut self, lag: Duration, has_recovered: bool, traffic: &mut Traffic) {
        self.session.allow_for_our_lag(lag);
        // No child would leave for a lesser lag, so the word is not worth a message.
        let has_recovered = has_recovered && lag > TOO_SLOW;
        if !self.session.is_stalled()
            && std::mem::replace(&mut self.told_lag, (lag, has_recovered)) != (lag, has_recovered)
        {
            self.tell(&News::Lag { lag, has_recovered }, traffic);
        }
    }

    /// How much later than usual a member's answer comes, because either end is overloaded or the way is long.
    pub fn lateness(&self) -> Duration {
        let answers = self.is_in_tree();
        if answers { self.session.lag() + self.session.rtt().saturating_sub(USUAL_ROUND_TRIP) } else { Duration::ZERO }
    }

    /// Whether it is suspect, and whether it has stalled. The tree is looked at again when either changes.
    pub fn health(&self) -> (bool, bool) {
        (self.session.is_suspect(), self.session.is_stalled())
    }
}

/// What a poll needs of a link without looking into it.
struct Slot {
    id: LinkId,
    session: SessionId,
    /// Never later than the link's next timer or packet. Touching the link sets it to zero.
    due_at: Time,
    link: Box<Link>,
}

/// The order in which links get the uplink, by what they have to send next.
#[derive(Clone, Copy, PartialEq)]
enum Rank {
    /// What is live on a [trunk](Link::is_trunk).
    Trunk,
    Live,
    Bulk,
    Background,
}

pub struct Links {
    /// In the order of their ids.
    slots: Vec<Slot>,
    last_id: u32,
    due_at: Time,
    /// The site's link, which all sessions with other sites share.
    uplink: Pacer,
    /// Each backlogged session's part of the uplink.
    pub share_bytes_per_second: u64,
    /// The same for a trunk, which goes first.
    trunk_share_bytes_per_second: u64,
    /// The fleet's links are full. Then bulk towards the root ranks as live: all the other branches need it, and nobody says which of
    /// it they have open.
    pub is_strained: bool,
    /// Where the next round of sending starts for each rank, so that a busy uplink is shared fairly.
    first: [usize; 4],
    /// When the sessions are next told how many of them wait in queues.
    counts_queueing_at: Time,
}

impl Links {
    pub fn new(up_kbit: Option<u32>) -> Links {
        let uplink = Pacer::for_link(up_kbit);
        let share_bytes_per_second = uplink.bytes_per_second();
        Links {
            slots: Vec::new(),
            last_id: 0,
            due_at: Time::NEVER,
            uplink,
            share_bytes_per_second,
            trunk_share_bytes_per_second: share_bytes_per_second,
            first: [0; 4],
            is_strained: false,
            counts_queueing_at: Time::default(),
        }
    }

    pub fn next_id(&mut self) -> LinkId {
        self.last_id += 1;
        LinkId(self.last_id)
    }

    pub fn add(&mut self, link: Link) {
        self.due_at = Time::default();
        self.slots.push(Slot { id: link.id, session: link.session.id(), due_at: self.due_at, link: Box::new(link) });
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        Some(self.slots.remove(self.position(id)?).link)
    }

    fn position(&self, id: LinkId) -> Option<usize> {
        self.slots.binary_search_by_key(&id, |slot| slot.id).ok()
    }

    pub fn get(&self, id: LinkId) -> Option<&Link> {
        Some(&self.slots[self.position(id)?].link)
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        Some(self.touch(self.position(id)?))
    }

    pub fn by_session(&mut self, key: &Key, session: SessionId) -> Option<&mut Link> {
        Some(self.touch(self.slots.iter().position(|slot| slot.session == session && slot.link.key == *key)?))
    }

    pub fn by_key(&self, key: &Key) -> Option<&Link> {
        self.iter().find(|link| link.key == *key)
    }

    fn touch(&mut self, at: usize) -> &mut Link {
        self.due_at = Time::default();
        self.slots[at].due_at = self.due_at;
        &mut self.slots[at].link
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.slots.iter().map(|slot| &*slot.link)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.due_at = Time::default();
        self.slots.iter_mut().map(|slot| {
            slot.due_at = Time::default();
            &mut *slot.link
        })
    }

    /// The links that may have a timer to run.
    pub fn due(&mut self, now: Time) -> impl Iterator<Item = &mut Link> {
        self.slots.iter_mut().filter(move |slot| now >= slot.due_at).map(|slot| &mut *slot.link)
    }

    pub fn uplink_bytes_per_second(&self) -> u64 {
        self.uplink.bytes_per_second()
    }

    pub fn due_at(&self) -> Time {
        self.due_at
    }

    pub fn room(&self, link: &Link, channel: Channel) -> usize {
        link.session.room(channel, self.share_of(link, channel))
    }

    /// In bytes a second.
    pub fn share_of(&self, link: &Link, channel: Channel) -> u64 {
        let goes_first = channel == Channel::Live && link.is_trunk();
        if goes_first { self.trunk_share_bytes_per_second } else { self.share_bytes_per_second }
    }

    /// Panics unless the table can be searched as it is, and each key has one link.
    pub fn check_invariants(&self) {
        assert!(self.slots.is_sorted_by(|one, next| one.id < next.id), "links are in the order of their ids");
        for (at, slot) in self.slots.iter().enumerate() {
            assert_eq!((slot.id, slot.session), (slot.link.id, slot.link.session.id()));
            assert!(self.due_at <= slot.due_at, "no link is due before the table");
            assert!(self.slots[..at].iter().all(|other| other.link.key != slot.link.key), "a key has one link");
        }
    }

    pub fn transmit(&mut self, now: Time, turn: TurnLength, traffic: &mut Traffic, out: &mut impl FnMut(Key, Vec<u8>)) {
        if now >= self.counts_queueing_at {
            self.counts_queueing_at = now + COUNT_QUEUEING_EVERY;
            let sessions = self.iter().filter(|link| link.session.is_queueing(now)).count() as u32;
            self.slots.iter_mut().for_each(|slot| slot.link.session.set_queueing_sessions(sessions));
        }
        // One neighbour's catch-up gets only what the others' live messages leave of the uplink.
        for rank in [Rank::Trunk, Rank::Live, Rank::Bulk, Rank::Background] {
            self.take_turns(now, rank, turn, traffic, out);
        }
        self.due_at = self.slots.iter().map(|slot| slot.due_at).min().unwrap_or(Time::NEVER);
        self.share_bytes_per_second = self.uplink.bytes_per_second();
        self.trunk_share_bytes_per_second = self.share_bytes_per_second;
        if now < self.uplink.free_at() {
            let trunks = self.iter().filter(|link| link.is_trunk_with_live_data()).count();
            self.trunk_share_bytes_per_second /= trunks.max(1) as u64;
            let is_waiting = |link: &&Link| !link.session.is_local() && link.session.has_text_backlog();
            self.share_bytes_per_second /= self.iter().filter(is_waiting).count().max(1) as u64;
        }
    }

    /// One packet from each link in turn, until none has more. Bulk goes only in its own channel's turn. The probes of stalled
    /// links can fill a thin uplink, so they share it with the most urgent data that is waiting, and never go before it.
    fn take_turns(
        &mut self,
        now: Time,
        rank: Rank,
        turn: TurnLength,
        traffic: &mut Traffic,
        out: &mut impl FnMut(Key, Vec<u8>),
    ) {
        let mut has_more = true;
        while std::mem::take(&mut has_more) {
            let first = self.first[rank as usize].min(self.slots.len());
            for at in (first..self.slots.len()).chain(0..first) {
                if now < self.slots[at].due_at || rank == Rank::Trunk && !self.slots[at].link.is_trunk_with_live_data()
                {
                    continue;
                }
                let is_overdue = self.slots[at].link.session.age_bulk(now);
                if rank == Rank::Live && !is_overdue && self.goes_with_bulk(at)
                    || rank == Rank::Bulk && self.slots[at].link.session.has_only_background()
                {
                    continue;
                }
                let Slot { due_at, link, .. } = &mut self.slots[at];
                link.session.set_turn(turn);
                let was_free = now >= self.uplink.free_at();
                if let Some(packet) = link.session.next_packet(now, &mut self.uplink, traffic) {
                    out(link.key, packet);
                }
                if was_free && now < self.uplink.free_at() {
                    self.first[rank as usize] = at + 1;
                }
                let packet_at = link.session.packet_at(&self.uplink);
                has_more |= now >= packet_at;
                *due_at = packet_at.min(link.session.deadline());
                if link.has_wanted_room() {
                    *due_at = now;
                }
            }
        }
    }

    fn goes_with_bulk(&self, at: usize) -> bool {
        let is_live = |link: &Link| !link.session.is_local() && link.session.ready_channel() == Some(Channel::Live);
        let session = &self.slots[at].link.session;
        let is_awaited = self.is_strained && self.slots[at].link.upward && session.has_text_backlog();
        session.ready_channel() == Some(Channel::Bulk) && !is_awaited
            || (session.is_stalled() && !self.iter().any(is_live))
    }
}
