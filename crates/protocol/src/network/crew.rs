//! Links among removed peers, so that a crew goes on syncing until its return is granted.
//!
//! A removed peer is no part of the tree, and its place beneath a parent is for asking a member to admit it. So it keeps
//! one more link, to a removed peer with a lower number. Such links cannot form a cycle, and they join all who can reach
//! each other directly.

use super::event::LinkId;
use super::neighbours::Neighbours;
use super::offer::Offer;
use crate::identity::Key;
use crate::ledger::{Member, Roster, Standing};
use crate::time::Time;
use std::time::Duration;

const LOCAL_AT_ONCE: usize = 8;
const SHORTEST_GAP: Duration = Duration::from_secs(2);
/// Solicitations at other sites cost money, and slow down to this while nothing comes of them.
const LONGEST_GAP: Duration = Duration::from_secs(300);

/// Empty unless this peer is removed.
#[derive(Default)]
pub struct Crew {
    /// The other removed peers.
    others: Vec<Key>,
    /// Those with a lower number: at this site, and at others.
    local: Vec<Key>,
    remote: Vec<Key>,
    /// Those at other sites that were removed along with this peer, and so are worth looking for.
    sought: Vec<Key>,
    /// The one that this peer opened last.
    pub link: Option<LinkId>,
    search: Option<Search>,
}

struct Search {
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
        let keys = |fits: &dyn Fn(&Member) -> bool| {
            Vec::from_iter(roster.iter().filter(is_removed).filter(|peer| fits(peer)).map(|peer| peer.profile.key))
        };
        let is_local = |peer: &Member| peer.profile.site == me.profile.site;
        self.others = keys(&|peer| peer.id != me.id);
        self.local = keys(&|peer| peer.id < me.id && is_local(peer));
        self.remote = keys(&|peer| peer.id < me.id && !is_local(peer));
        self.sought = keys(&|peer| peer.id < me.id && !is_local(peer) && peer.epoch == me.epoch);
    }

    /// Whether both this peer and that one are removed.
    pub fn has(&self, key: &Key) -> bool {
        self.others.contains(key)
    }

    /// `None` without a link that answers, and otherwise whether that stays within the site.
    fn link_is_local(&self, neighbours: &Neighbours) -> Option<bool> {
        let link = neighbours.links.get(self.link?).filter(|link| !link.session.is_stalled())?;
        Some(link.session.is_local())
    }

    /// Adds the peers to solicit now, while a link or a cheaper one may be had. Returns when to call again.
    pub fn plan(&mut self, now: Time, neighbours: &Neighbours, targets: &mut Vec<Key>) -> Time {
        let link = self.link_is_local(neighbours);
        let Crew { local, sought, search, .. } = self;
        let (tries_local, tries_remote) =
            (link != Some(true) && !local.is_empty(), link.is_none() && !sought.is_empty());
        if !tries_local && !tries_remote {
            *search = None;
            return Time::NEVER;
        }
        let search = search.get_or_insert(Search { since: now, turn: 0, local_at: now, remote_at: now });
        if tries_local && now >= search.local_at {
            let first = (now.micros / SHORTEST_GAP.as_micros() as u64) as usize * LOCAL_AT_ONCE % local.len();
            targets.extend(local.iter().cycle().skip(first).take(LOCAL_AT_ONCE.min(local.len())));
            search.local_at = now + SHORTEST_GAP;
        }
        if tries_remote && now >= search.remote_at {
            targets.push(sought[search.turn % sought.len()]);
            search.turn += 1;
            search.remote_at = now + ((now - search.since) / 8).clamp(SHORTEST_GAP, LONGEST_GAP);
        }
        let times = [tries_local.then_some(search.local_at), tries_remote.then_some(search.remote_at)];
        times.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Whether to take up a removed peer's offer. One with a newer roster may be back in the fleet, and is of more use as
    /// a parent.
    pub fn wants(&self, neighbours: &Neighbours, key: &Key, offer: &Offer) -> bool {
        let is_needed = match self.link_is_local(neighbours) {
            None => self.local.contains(key) || self.remote.contains(key),
            Some(is_local) => !is_local && self.local.contains(key),
        };
        let is_linked = neighbours.links.by_key(key).is_some_and(|link| !link.session.is_stalled());
        let may_be_parent = offer.epoch > neighbours.topology.epoch() && neighbours.place().is_orphaned();
        is_needed && !is_linked && !may_be_parent
    }
}
