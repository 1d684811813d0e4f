//! Where this peer is in the tree, and the news that keeps its neighbours' idea of that current.
//!
//! Each child says who is beneath it, which is all that routing needs. Each parent says what is above: the path from the
//! root, which shows up a cycle, and who is in contact. Both are states, not events, so news that a silent link has
//! missed is never queued: the newest is sent when it comes back.

use super::{Survey, Topology};
use crate::identity::{PeerId, PeerSet};
use crate::network::offer::{CrewRank, Lineage, Tree};
use crate::network::session::Session;
use crate::time::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long after its start, or its return to the fleet, a peer is taken to have caught up.
const SETTLES_IN: Duration = Duration::from_secs(60);
/// A site that is far faster than the root is wanted as soon as it can tell whether it has caught up.
const MISSED_SETTLES_IN: Duration = Duration::from_secs(8);
/// A shorter absence from the fleet leaves a peer hardly behind.
const UNSETTLED_BY: Duration = Duration::from_secs(15);
/// Between sites, news that can ride on other traffic is sent this often, and news that cannot, this rarely.
const BUSY_NEWS_GAP: Duration = Duration::from_secs(1);
const IDLE_NEWS_GAP: Duration = Duration::from_secs(24);
const IDLE_NEWS_BURST: u32 = 4;
/// A link may take this long to notice that its neighbour has gone. So news outlasts a satellite's ordinary stall.
const NEWS_LAPSES_IN: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
pub enum News {
    Above {
        lineage: Lineage,
        /// Who has come into contact or gone out of it, since the last of these on this link.
        changed: Runs,
    },
    Beneath(Runs),
    Advice(Advice),
    /// The sender may answer this much later than a sound peer would.
    Lag {
        lag: Duration,
        has_recovered: bool,
    },
    /// The sender has ceased to believe what it was told before an outage, and asks with this number to be told again.
    Ask(u32),
    /// The news that follows is newer than that question.
    Afresh(u32),
    /// Whether the sender's side of this local link has one that leaves the site. The roster cannot say, once a laptop has moved.
    WayOut(bool),
    /// From the root of a crew's tree down to the sender.
    CrewPath(Vec<CrewRank>),
    /// Another tree can reach this one only at a peer that lacks folders, at or beneath the sender.
    GiveWay,
}

/// What a parent tells a child, for it to judge whether to stay.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub survey: Survey,
    /// The parent has more children than its uplink can feed, and the plan has this one elsewhere.
    pub should_leave: bool,
}

/// A set of peers as the lengths of its runs, absent and present by turns. Sites come and go whole, so there are few.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Runs(Vec<u32>);

impl Runs {
    fn of(peers: &PeerSet) -> Runs {
        let (mut runs, mut end) = (Vec::new(), 0);
        for peer in peers.iter().map(|peer| u32::from(peer.0)) {
            match runs.last_mut() {
                Some(present) if peer == end => *present += 1,
                _ => runs.extend([peer - end, 1]),
            }
            end = peer + 1;
        }
        Runs(runs)
    }

    pub fn peers(&self) -> PeerSet {
        let mut numbers = (0..=u16::MAX).map(PeerId);
        let mut peers = PeerSet::default();
        for (at, &length) in self.0.iter().enumerate() {
            numbers.by_ref().take(length as usize).filter(|_| at % 2 == 1).for_each(|peer| peers.insert(peer));
        }
        peers
    }
}

/// Counts the changes to one side's news.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct NewsCount {
    /// Changes that routing or the choice of parents depends on.
    pressing: u64,
    other: u64,
}

/// What one neighbour has been told, and when.
#[derive(Default)]
pub struct NewsSent {
    told: Option<NewsCount>,
    told_at: Time,
    /// Runs ahead of the clock by one idle gap for each piece of news.
    spent_until: Time,
    contact: PeerSet,
    pub way_out: Option<bool>,
    pub crew_path: Vec<CrewRank>,
}

impl NewsSent {
    pub fn start_over(&mut self) {
        (self.told, self.way_out) = (None, None);
    }
}

/// Whether a neighbour's word of who is in contact still holds. After an outage it does not, nor does any that was
/// queued before, since those peers may have gone meanwhile.
#[derive(Default)]
pub struct NewsHeard {
    stalled_since: Option<Time>,
    asked: u32,
    answered: u32,
    contact: PeerSet,
}

impl NewsHeard {
    /// Call it whenever the session stalls or resumes. True if an outage has just ended.
    pub fn follow(&mut self, now: Time, session: &Session) -> bool {
        if session.is_stalled() {
            self.stalled_since.get_or_insert(session.heard_at());
            return false;
        }
        self.stalled_since.take().is_some_and(|since| now - since > NEWS_LAPSES_IN)
    }

    pub fn ask(&mut self) -> News {
        self.asked += 1;
        News::Ask(self.asked)
    }

    pub fn note_answer(&mut self, number: u32) {
        self.answered = number;
    }

    /// Who is in contact, after a [`News::Above`]. Every one must be followed, whether or not it is believed.
    pub fn follow_contact(&mut self, changed: &Runs) -> PeerSet {
        self.contact = self.contact.symmetric_difference(&changed.peers());
        self.contact.clone()
    }

    pub fn is_current(&self) -> bool {
        self.answered == self.asked
    }
}

/// The neighbour that a piece of news is for.
#[derive(Clone, Copy)]
pub struct Listener {
    pub is_parent: bool,
    pub is_guest: bool,
    pub is_local: bool,
    /// Packets pass so often that news costs none of its own.
    pub is_busy: bool,
    pub is_metered: bool,
}

/// This peer's part of the tree: who is beneath it, and what its parent has said of the rest.
pub struct Branch {
    /// The parent's last word, which is kept through a stall.
    above: Option<(Lineage, PeerSet)>,
    lineage: Lineage,
    as_root: Lineage,
    beneath: PeerSet,
    contact: PeerSet,
    spans_sites: bool,
    upward: NewsCount,
    downward: NewsCount,
    minority_since: Option<Time>,
    lost_contact_at: Time,
    returned_at: Time,
}

impl Branch {
    pub fn new(now: Time, topology: &Topology) -> Branch {
        let tree = Tree { lacks_majority: true, root: topology.rank(), folder: topology.folder };
        let lineage = Lineage { tree, has_quorum: false, path: Vec::new() };
        Branch {
            above: None,
            as_root: lineage.clone(),
            lineage,
            beneath: PeerSet::default(),
            contact: PeerSet::default(),
            spans_sites: false,
            upward: NewsCount::default(),
            downward: NewsCount::default(),
            minority_since: Some(now),
            lost_contact_at: now,
            returned_at: now,
        }
    }

    /// Takes effect at the next [`Self::update`].
    pub fn set_above(&mut self, above: Option<(Lineage, PeerSet)>) {
        self.above = above;
    }

    /// Of the peers above, only the parent is known to be there. Takes effect at the next [`Self::update`].
    pub fn doubt_above(&mut self, parent: PeerId) {
        self.above.iter_mut().for_each(|(_, contact)| *contact = PeerSet::from_iter([parent]));
    }

    /// `children` are the members beneath each child that answers, and whether it is at another site.
    pub fn update<'a>(
        &mut self,
        now: Time,
        topology: &Topology,
        parent: Option<&Session>,
        children: impl Iterator<Item = (&'a PeerSet, bool)>,
    ) {
        let mut beneath: PeerSet = topology.me().into_iter().collect();
        let mut has_remote_child = false;
        for (peers, is_remote) in children {
            beneath.merge(peers);
            has_remote_child |= is_remote;
        }
        let count = beneath.len();
        self.spans_sites = has_remote_child || count > topology.mates().len() + 1;
        // No other site can join a peer that lacks folders, so it must be the one to move, however many it has beneath it.
        let lacks_majority =
            2 * count <= topology.members().len() || topology.is_partial || topology.gives_way_until.is_some();
        let tree = Tree { lacks_majority, root: topology.root_rank(), folder: topology.folder };
        self.as_root =
            Lineage { tree, has_quorum: topology.is_quorum(&beneath), path: topology.me().into_iter().collect() };

        let (mut lineage, mut contact) = (self.as_root.clone(), beneath.clone());
        match self.above.as_ref().filter(|_| parent.is_some_and(|parent| !parent.is_stalled())) {
            Some((above, _)) if topology.me().is_none() => {
                let tree = Tree { lacks_majority: !above.has_quorum, ..above.tree };
                lineage = Lineage { tree, has_quorum: above.has_quorum, path: Vec::new() };
            }
            Some((above, others)) if !above.path.is_empty() => {
                contact.merge(others);
                let path = [&above.path[..], &lineage.path].concat();
                lineage = Lineage { tree: above.tree, has_quorum: topology.is_quorum(&contact), path };
            }
            _ => {}
        }

        if beneath != self.beneath {
            // Nothing can be routed to a newcomer until its ancestors know of it.
            self.beneath.merge(&beneath);
            self.upward.pressing += u64::from(self.beneath.len() == count);
            self.upward.other += 1;
            self.beneath = beneath;
        }
        if contact.len() < self.contact.len() {
            self.lost_contact_at = now;
        }
        if contact != self.contact {
            self.contact = contact;
            self.downward.other += 1;
        }
        if lineage != self.lineage {
            self.lineage = lineage;
            self.downward.pressing += 1;
        }
        if self.lineage.tree.lacks_majority {
            self.minority_since.get_or_insert(now);
        } else if self.minority_since.take().is_some_and(|since| now - since > UNSETTLED_BY) {
            self.returned_at = now;
        }
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// The lineage that this peer would have with no parent.
    pub fn as_root(&self) -> &Lineage {
        &self.as_root
    }

    pub fn has_ancestors(&self) -> bool {
        self.lineage.path.len() > 1
    }

    /// Includes this peer.
    pub fn beneath(&self) -> &PeerSet {
        &self.beneath
    }

    pub fn contact(&self) -> &PeerSet {
        &self.contact
    }

    /// Some other site is beneath this peer, which proves that its own site's link works.
    pub fn spans_sites(&self) -> bool {
        self.spans_sites
    }

    /// Most of the fleet is beneath this peer, so it is for the rest to find it.
    pub fn has_majority_beneath(&self) -> bool {
        self.spans_sites && !self.as_root.tree.lacks_majority
    }

    pub fn minority_since(&self) -> Option<Time> {
        self.minority_since
    }

    /// When a member last dropped out of contact.
    pub fn lost_contact_at(&self) -> Time {
        self.lost_contact_at
    }

    pub fn is_settled(&self, now: Time, topology: &Topology) -> bool {
        let is_missed = self.lineage.path.first().is_some_and(|&root| topology.outpaces(root));
        let takes = if is_missed { MISSED_SETTLES_IN } else { SETTLES_IN };
        now - self.returned_at >= takes && self.minority_since.is_none_or(|since| now - since <= UNSETTLED_BY)
    }

    /// When this peer started or came back to the fleet, if it may still be catching up from that.
    pub fn recent_return(&self, now: Time) -> Option<Time> {
        (now - self.returned_at < SETTLES_IN).then_some(self.returned_at)
    }

    /// Whether the news for a neighbour is worth a packet of its own on any link.
    pub fn is_pressing(&self, news_sent: &NewsSent, listener: Listener) -> bool {
        let news_count = if listener.is_parent { self.upward } else { self.downward };
        news_sent.told.is_none_or(|told| told.pressing != news_count.pressing)
    }

    /// When a neighbour should next be told.
    pub fn news_at(&self, news_sent: &NewsSent, listener: Listener) -> Time {
        let news_count = if listener.is_parent { self.upward } else { self.downward };
        match news_sent.told {
            Some(told) if told == news_count => Time::NEVER,
            None => Time::default(),
            Some(_) if listener.is_local => Time::default(),
            Some(told) if told.pressing != news_count.pressing => news_sent.told_at + BUSY_NEWS_GAP / 4,
            Some(_) if listener.is_metered => news_sent.told_at + IDLE_NEWS_GAP,
            Some(_) if listener.is_busy => news_sent.told_at + BUSY_NEWS_GAP,
            Some(_) => {
                let burst_micros = (IDLE_NEWS_GAP * IDLE_NEWS_BURST).as_micros() as u64;
                (news_sent.told_at + BUSY_NEWS_GAP)
                    .max(Time { micros: news_sent.spent_until.micros.saturating_sub(burst_micros) })
            }
        }
    }

    /// A guest is told only which tree this is.
    pub fn tell(&self, now: Time, news_sent: &mut NewsSent, listener: Listener) -> News {
        news_sent.told = Some(if listener.is_parent { self.upward } else { self.downward });
        news_sent.spent_until =
            (news_sent.spent_until.max(now) + IDLE_NEWS_GAP).min(now + IDLE_NEWS_GAP * (IDLE_NEWS_BURST + 1));
        news_sent.told_at = now;
        let (lineage, contact) = match (listener.is_parent, listener.is_guest) {
            (true, _) => return News::Beneath(Runs::of(&self.beneath)),
            (false, false) => (self.lineage.clone(), self.contact.clone()),
            (false, true) => (Lineage { path: Vec::new(), ..self.lineage }, PeerSet::default()),
        };
        let changed = Runs::of(&contact.symmetric_difference(&news_sent.contact));
        news_sent.contact = contact;
        News::Above { lineage, changed }
    }
}
