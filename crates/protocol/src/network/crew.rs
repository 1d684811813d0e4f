//! Links among removed peers, so that a crew goes on syncing until its return is granted.
//!
//! A removed peer is no part of the tree, and its place beneath a parent is for asking a member to admit it. So it keeps
//! one more link, to a removed peer with a lower number. Such links cannot form a cycle, and they join all who can reach
//! each other directly.

use super::handshake::Role;
use super::overlay::Offer;
use super::{LinkId, Network};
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
}

impl Network {
    /// None without a link that answers, and otherwise whether that stays within the site.
    fn crew_link_is_local(&self) -> Option<bool> {
        let link = self.links.get(self.crew.link?).filter(|link| !link.session.is_stalled())?;
        Some(link.session.is_local())
    }

    /// Solicits while a link, or a cheaper one, may be had. Returns when to call again.
    pub(super) fn seek_crew(&mut self, now: Time) -> Time {
        let (link, crew) = (self.crew_link_is_local(), &self.crew);
        let (tries_local, tries_remote) =
            (link != Some(true) && !crew.local.is_empty(), link.is_none() && !crew.sought.is_empty());
        let Crew { local, sought, search, .. } = &mut self.crew;
        if !tries_local && !tries_remote {
            *search = None;
            return Time::NEVER;
        }
        let search = search.get_or_insert(Search { since: now, turn: 0, local_at: now, remote_at: now });
        let mut targets = Vec::new();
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
        targets.into_iter().for_each(|key| self.solicit(now, key));
        times.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Takes up an answer from a removed peer, if a link to it is needed. One with a newer roster may be back in the
    /// fleet, and is of more use as a parent.
    pub(super) fn hear_crewmate(&mut self, now: Time, key: Key, offer: &Offer, rtt: Duration) {
        let is_needed = match self.crew_link_is_local() {
            None => self.crew.local.contains(&key) || self.crew.remote.contains(&key),
            Some(is_local) => !is_local && self.crew.local.contains(&key),
        };
        let is_linked = self.links.by_key(&key).is_some_and(|link| !link.session.is_stalled());
        let may_be_parent = offer.epoch > self.topology.epoch() && self.place().is_orphaned();
        if is_needed && !is_linked && !may_be_parent && self.joining.is_none() {
            self.join(now, key, offer.clone(), rtt, Role::Crewmate);
        }
    }
}
