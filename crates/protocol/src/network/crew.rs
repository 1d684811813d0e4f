//! Links among removed peers, so that a crew goes on syncing until its return is granted.
//!
//! A removed peer is no part of the tree, and its place beneath a parent is for asking a member to admit it. So it keeps
//! one more link, and those form a tree of their own. Each tells its *path* in that, and moves to any whose path has a
//! lower [`CrewRank`] than its own. So all who are joined by any chain end up beneath the lowest, and a cycle shows in a path.

use super::event::LinkId;
use super::neighbours::Neighbours;
use super::offer::{CrewRank, MAX_DEPTH, Offer};
use super::overlay::News;
use crate::identity::{Key, PeerId};
use crate::ledger::{Member, Roster, Standing};
use crate::time::Time;
use std::time::Duration;

const LOCAL_AT_ONCE: usize = 8;
const SHORTEST_GAP: Duration = Duration::from_secs(2);
/// Solicitations at other sites cost money, and slow down to this while nothing comes of them.
const LONGEST_GAP: Duration = Duration::from_secs(300);
const LAST_RESORT_AFTER: Duration = Duration::from_secs(45);
/// How long a laptop that was removed along with its gateway leaves it to that one to ask for both.
const GATEWAY_ASKS_FOR: Duration = Duration::from_secs(10);

/// Empty unless this peer is removed.
#[derive(Default)]
pub struct Crew {
    me: Option<PeerId>,
    /// The other removed peers, in the order of their numbers.
    others: Vec<Mate>,
    /// The one that this peer opened last.
    pub link: Option<LinkId>,
    /// The path of the peer at its other end.
    above: Vec<CrewRank>,
    search: Option<Search>,
    stays_aboard_until: Time,
}

struct Mate {
    id: PeerId,
    key: Key,
    is_local: bool,
    /// It is at another site, and was removed along with this peer, and so is worth looking for.
    is_sought: bool,
}

struct Search {
    /// The rank that it is to better.
    lowest: CrewRank,
    since: Time,
    turn: usize,
    local_at: Time,
    remote_at: Time,
}

impl Crew {
    pub fn read(&mut self, roster: &Roster, me: &Key) {
        let is_removed = |peer: &&Member| peer.standing == Standing::Removed;
        let Some(me) = roster.by_key(me).filter(is_removed) else {
            return *self = Crew { link: self.link, ..Crew::default() };
        };
        let mate = |peer: &Member| {
            let is_local = peer.profile.site == me.profile.site;
            Mate { id: peer.id, key: peer.profile.key, is_local, is_sought: !is_local && peer.epoch == me.epoch }
        };
        self.me = Some(me.id);
        self.others = roster.iter().filter(is_removed).filter(|peer| peer.id != me.id).map(mate).collect();
        self.others.sort_by_key(|mate| mate.id);
    }

    /// The roster has ended the link to a parent at this site. If it has removed both, that one is asking a member to admit them.
    pub fn note_parent_lost(&mut self, now: Time, parent: &Key) {
        if self.has(parent) {
            self.stays_aboard_until = now + GATEWAY_ASKS_FOR;
        }
    }

    /// Whether to seek no parent at another site just yet. A second way out would fetch all that the gateway fetches, over the same dish.
    pub fn stays_aboard(&self, now: Time) -> bool {
        now < self.stays_aboard_until
    }

    /// Whether both this peer and that one are removed.
    pub fn has(&self, key: &Key) -> bool {
        self.others.iter().any(|mate| mate.key == *key)
    }

    /// `None` without a link that answers, and otherwise whether that stays within the site.
    fn link_is_local(&self, neighbours: &Neighbours) -> Option<bool> {
        let link = neighbours.links.get(self.link?).filter(|link| !link.session.is_stalled())?;
        Some(link.session.is_local())
    }

    /// Whether the link leaves the site, and by the roster too. If a laptop has moved, one shipmate is as far as the next.
    fn may_be_cheaper(&self, neighbours: &Neighbours) -> bool {
        let leads_to = |mate: &Mate| neighbours.links.by_key(&mate.key).is_some_and(|link| Some(link.id) == self.link);
        self.link_is_local(neighbours) == Some(false) && !self.others.iter().any(|mate| mate.is_local && leads_to(mate))
    }

    /// From the root of the crew's tree down to this peer.
    pub fn path(&self, neighbours: &Neighbours) -> Vec<CrewRank> {
        let above = self.link_is_local(neighbours).map_or(&[][..], |_| &self.above);
        let stands_aside = neighbours.topology.stands_aside;
        above.iter().copied().chain(self.me.map(|id| CrewRank { stands_aside, id })).collect()
    }

    /// Takes the path of the peer that the link leads to, and ends the link if it closes a cycle.
    pub fn follow(&mut self, neighbours: &mut Neighbours, above: Vec<CrewRank>) {
        if self.is_cycle(&above) {
            neighbours.counts.bump("crew's cycle broken");
            self.link.take().into_iter().for_each(|link| neighbours.end_link(link));
        }
        self.above = above;
    }

    fn is_cycle(&self, path: &[CrewRank]) -> bool {
        path.len() >= MAX_DEPTH || path.iter().any(|it| Some(it.id) == self.me)
    }

    /// Tells its path to those that have linked to this peer, if it has changed. A silent one is told when it is back.
    pub fn spread_path(&self, neighbours: &mut Neighbours) {
        if self.others.is_empty() {
            return;
        }
        let (path, Neighbours { links, traffic, .. }) = (self.path(neighbours), neighbours);
        for link in links.iter_mut().filter(|link| !link.upward && Some(link.id) != self.link && self.has(&link.key)) {
            if !link.session.is_stalled() && link.news_sent.crew_path != path {
                link.news_sent.crew_path.clone_from(&path);
                link.tell(&News::CrewPath(path.clone()), traffic);
            }
        }
    }

    /// Adds the peers to solicit now, while a lower number or a cheaper link may be had. Returns when to call again.
    pub fn plan(&mut self, now: Time, neighbours: &Neighbours, targets: &mut Vec<Key>) -> Time {
        let Some(lowest) = self.path(neighbours).into_iter().min() else { return Time::NEVER };
        let local = Vec::from_iter(self.others.iter().filter(|mate| mate.is_local));
        let sought = Vec::from_iter(self.others.iter().filter(|mate| mate.is_sought));
        let is_lower = |mate: &Mate| CrewRank { stands_aside: false, id: mate.id } < lowest;
        let tries_local = !local.is_empty() && (self.may_be_cheaper(neighbours) || self.others.iter().any(is_lower));
        let tries_remote = sought.iter().copied().any(is_lower);
        self.search.take_if(|search| search.lowest != lowest || !tries_local && !tries_remote);
        if !tries_local && !tries_remote {
            return Time::NEVER;
        }
        let search = self.search.get_or_insert(Search { lowest, since: now, turn: 0, local_at: now, remote_at: now });
        if tries_local && now >= search.local_at {
            let first = (now.micros / SHORTEST_GAP.as_micros() as u64) as usize * LOCAL_AT_ONCE % local.len();
            targets.extend(local.iter().cycle().skip(first).take(LOCAL_AT_ONCE.min(local.len())).map(|mate| mate.key));
            search.local_at = now + SHORTEST_GAP;
        }
        if tries_remote && now >= search.remote_at {
            targets.push(sought[search.turn % sought.len()].key);
            search.turn += 1;
            search.remote_at = now + ((now - search.since) / 8).clamp(SHORTEST_GAP, LONGEST_GAP);
        }
        let times = [tries_local.then_some(search.local_at), tries_remote.then_some(search.remote_at)];
        times.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Whether to take up a removed peer's offer. One with a newer roster may be back in the fleet, and is of more use as
    /// a parent.
    pub fn wants(&self, now: Time, neighbours: &Neighbours, key: &Key, offer: &Offer) -> bool {
        let Some(mate) = self.others.iter().find(|mate| mate.key == *key) else { return false };
        let theirs =
            offer.crew_path.iter().copied().chain([CrewRank { stands_aside: offer.stands_aside, id: mate.id }]).min();
        let ours = self.path(neighbours).into_iter().min();
        let is_cheaper =
            mate.is_local && Some(mate.id) < self.me && !offer.stands_aside && self.may_be_cheaper(neighbours);
        let is_needed = (theirs < ours || theirs == ours && is_cheaper) && !self.is_cycle(&offer.crew_path);
        let is_linked = neighbours.links.by_key(key).is_some_and(|link| !link.session.is_stalled());
        let may_be_parent = offer.epoch > neighbours.topology.epoch() && neighbours.place().is_orphaned();
        // One that stands aside is taken only when the search has found no other way to its tree.
        let has_searched = self.search.as_ref().is_some_and(|search| now - search.since >= LAST_RESORT_AFTER);
        is_needed && !is_linked && !may_be_parent && (has_searched || !offer.stands_aside)
    }
}
