//! Keeps the tree in shape. It runs when a link, the roster or a neighbour's news has changed, or one of its own timers
//! has come, and never for an ordinary packet.

use super::handshake::Role;
use super::lag::LONGEST_LAG;
use super::links::Link;
use super::overlay::{News, Parent, Place};
use super::session::Garbled;
use super::{LinkId, Network};
use crate::time::Time;
use std::time::Duration;

/// A peer that has most of the fleet beneath it knows whose link has failed, and stops probing after this long.
const OUTLIVES_PARENT_BY: Duration = Duration::from_secs(90);
/// Two trees can each take themselves for the majority if one roster is old. The link between them must last until that
/// is put right.
const ROSTERS_MEET_IN: Duration = Duration::from_secs(60);
/// News from above goes on naming a silent child until our own has been up the tree and back.
const CONTACT_LAGS_BY: Duration = Duration::from_secs(30);
/// How often a peer that stays for the sake of a transfer looks whether that is over.
const TRANSFER_CHECK: Duration = Duration::from_secs(1);

impl Network {
    pub(super) fn place(&self) -> Place<'_> {
        let parent = self.parent.and_then(|id| self.links.get(id));
        let parent = parent.map(|link| Parent { key: link.key, session: &link.session });
        Place { topology: &self.topology, branch: &self.branch, parent }
    }

    pub(super) fn note_reshaped(&mut self) {
        (self.is_reshaped, self.upkeep_at) = (true, Time::default());
    }

    pub(super) fn refresh_branch(&mut self, now: Time) {
        if std::mem::take(&mut self.is_reshaped) {
            let parent_answers = self.place().parent.is_some_and(|parent| !parent.session.is_stalled());
            let children = self.links.iter().filter(|link| link.is_branch());
            let children = children.map(|link| (&link.beneath, !link.session.is_local()));
            self.branch.update(now, &self.topology, parent_answers, children);
            let contact = self.branch.contact();
            let is_replaced = |link: &&Link| {
                let is_long_silent = link.session.is_stalled() && now - link.session.heard_at() > CONTACT_LAGS_BY;
                !link.upward && is_long_silent && link.beneath.iter().any(|peer| contact.contains(peer))
            };
            for id in self.links.iter().filter(is_replaced).map(|link| link.id).collect::<Vec<_>>() {
                self.links.get_mut(id).expect("it was just found").session.expect_little();
            }
        }
    }

    pub(super) fn handle_news(&mut self, now: Time, id: LinkId, bytes: &[u8]) -> Result<(), Garbled> {
        let Some(link) = self.links.get_mut(id) else { return Ok(()) };
        match (postcard::from_bytes(bytes).map_err(|_| Garbled)?, link.upward) {
            (News::Beneath(runs), false) => link.beneath = runs.peers(),
            (News::Above { lineage, .. }, true) if lineage.is_cycle_for(self.topology.me()) => {
                let key = link.key;
                self.counts.bump("cycle broken");
                self.end_link(id);
                self.ignore(now, key);
            }
            (News::Above { lineage, contact }, true) => {
                // A parent that has only now recognised this peer may have left its earlier news unread.
                if !self.branch.has_ancestors() && !lineage.path.is_empty() {
                    link.news_sent.start_over();
                    link.told_lag = Duration::ZERO;
                }
                self.branch.set_above(Some((lineage, contact.peers())));
            }
            // A crewmate that is back in the fleet takes this peer for its child, until its ledger has come.
            (News::Above { .. }, false) if self.crew.link == Some(id) => {}
            (News::Lag(lag), _) => link.session.allow_for_their_lag(lag.min(LONGEST_LAG)),
            _ => return Err(Garbled),
        }
        self.note_reshaped();
        Ok(())
    }

    /// Ends a turn, and tells the neighbours if this peer's lag has changed.
    pub(super) fn note_lag(&mut self, now: Time) {
        let before = self.lag.allowance();
        self.turn.observe(self.lag.end_turn(now));
        if self.lag.allowance() > before {
            self.counts.bump("lag grew");
        }
        if self.lag.allowance() != before {
            self.spread_lag();
        }
    }

    fn spread_lag(&mut self) {
        self.links.iter_mut().for_each(|link| link.allow_for_lag(self.lag.allowance(), &mut self.traffic));
        let heard = self.links.iter().filter(|link| link.peer.is_some() && !link.session.is_stalled());
        self.neighbourhood_lag = heard.map(|link| link.session.lag()).max().unwrap_or_default();
    }

    pub(super) fn think(&mut self, now: Time) {
        self.refresh_branch(now);
        let leaves_at = self.leaves_parent_at();
        if let Some(parent) = self.parent.filter(|_| now >= leaves_at) {
            self.counts.bump("root taken over");
            self.end_link(parent);
            return self.think(now);
        }
        let seeks_at = self.seek(now).min(self.seek_crew(now));
        self.refresh_branch(now);
        self.upkeep_at = seeks_at.min(leaves_at).min(self.spread_news(now));
    }

    /// A peer that has most of the fleet beneath it becomes the root, if its parent is gone or belongs beneath it.
    fn leaves_parent_at(&self) -> Time {
        match self.place().parent.filter(|_| self.branch.has_majority_beneath()) {
            Some(parent) if parent.session.is_stalled() => parent.session.heard_at() + OUTLIVES_PARENT_BY,
            Some(parent) if self.topology.member(&parent.key).is_some_and(|parent| self.topology.outranks(parent)) => {
                self.offers.attached_at() + ROSTERS_MEET_IN
            }
            _ => Time::NEVER,
        }
    }

    /// Solicits, and takes the best offer once it has stood long enough. Returns when to call again.
    fn seek(&mut self, now: Time) -> Time {
        let joins_at = self.pursue_join(now);
        if self.joining.is_some() {
            return joins_at;
        }
        let parent = self.parent.and_then(|id| self.links.get(id));
        let parent = parent.map(|link| Parent { key: link.key, session: &link.session });
        let place = Place { topology: &self.topology, branch: &self.branch, parent };
        self.offers.note_place(now, &place);
        if self.offers.can_wait(now, &place) {
            return now + TRANSFER_CHECK;
        }
        let best = self.offers.best(now, &place);
        let ripe_at = best.map_or(Time::NEVER, |(_, ripe_at)| ripe_at);
        if let Some((heard, _)) = best.filter(|_| now >= ripe_at) {
            self.join(now, heard.key, heard.offer.clone(), heard.rtt, Role::Parent);
            return self.pursue_join(now);
        }
        let mut targets = Vec::new();
        let solicits_at = self.discovery.plan(now, &place, &self.offers, &mut targets);
        targets.sort_unstable();
        targets.dedup();
        targets.into_iter().for_each(|key| self.solicit(now, key));
        solicits_at.min(ripe_at)
    }

    fn spread_news(&mut self, now: Time) -> Time {
        self.spread_lag();
        let mut next_at = Time::NEVER;
        // A guest has nobody beneath it, and no children to tell.
        for link in self.links.iter_mut().filter(|link| self.topology.me().is_some() && !link.session.is_suspect()) {
            let (session, is_guest) = (&link.session, link.peer.is_none());
            let news_at = self.branch.news_at(&link.news_sent, link.upward, session.is_local(), session.is_busy());
            if now < news_at {
                next_at = next_at.min(news_at);
            } else if session.is_congested() {
                next_at = next_at.min(now + Duration::from_secs(1));
            } else {
                let news = self.branch.tell(now, &mut link.news_sent, link.upward, is_guest);
                link.tell(&news, &mut self.traffic);
            }
        }
        next_at
    }
}
