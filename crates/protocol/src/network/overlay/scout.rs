//! Whom to knock at, and when.
//!
//! Knocks inside the site are free. One at another site may cost a handshake of the transport's, so those slow down the
//! longer nothing comes of them. The exception is a site with no way out at all, for which time matters most.

use super::atlas::Entry;
use super::{Offers, Place};
use crate::identity::Key;
use crate::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const MATES_AT_ONCE: usize = 8;
/// A peer that has lost a parent at its own site first sees whether another there will do.
const MATES_FIRST: Duration = ms(50);
const SENIOR_MATE_FIRST: Duration = ms(1500);
/// Keeps the transport's connection to the spare open, and shows when the planned parent is fit again.
const SPARE_GAP: Duration = secs(50);
/// Offers that wait to be taken are checked this often.
const RECHECK_GAP: Duration = ms(400);
/// Prime, and larger than any roster, so that steps of this size visit every member.
const STRIDE: usize = 65_537;

/// One reason to knock, again and again.
#[derive(Default)]
struct Errand {
    last_at: Option<Time>,
    turn: usize,
}

/// An errand's rhythm. It slows to an eighth of the time that it has been going, within its bounds.
struct Rhythm {
    since: Time,
    delay: Duration,
    shortest: Duration,
    longest: Duration,
}

impl Errand {
    /// Whether to knock now. Lowers `wake_at` to the time after that.
    fn is_due(&mut self, now: Time, rhythm: Rhythm, wake_at: &mut Time) -> bool {
        let after = |last_at: Time| last_at + ((last_at - rhythm.since) / 8).clamp(rhythm.shortest, rhythm.longest);
        let due_at = self.last_at.filter(|&at| at >= rhythm.since).map_or(rhythm.since + rhythm.delay, after);
        let is_due = now >= due_at;
        if is_due {
            (self.last_at, self.turn) = (Some(now), self.turn + 1);
        }
        *wake_at = (*wake_at).min(if is_due { after(now) } else { due_at });
        is_due
    }
}

#[derive(Default)]
pub struct Scout {
    mates: Errand,
    uplinks: Errand,
    spare: Errand,
    search: Errand,
    recheck: Errand,
    /// The search's position among the members.
    cursor: usize,
    /// Since when this peer has had its present ancestors.
    placed_at: Time,
    /// Spreads a fleet that started together.
    spare_delay: Duration,
}

impl Scout {
    pub fn new(now: Time, rng: &mut SmallRng) -> Scout {
        let (cursor, spare_delay) = (rng.random::<u16>().into(), ms(rng.random_range(3_000..15_000)));
        Scout { cursor, spare_delay, placed_at: now, ..Scout::default() }
    }

    pub fn note_moved(&mut self, now: Time) {
        self.placed_at = now;
    }

    /// Adds the peers to knock at now, and returns when to call again if nothing changes.
    pub fn plan(&mut self, now: Time, place: &Place<'_>, offers: &Offers, knocks: &mut Vec<Key>) -> Time {
        let mut round = Round { now, place, knocks, wake_at: Time::NEVER };
        match offers.adrift_since() {
            Some(since) => {
                self.ask_mates(&mut round, since);
                self.ask_uplinks(&mut round, since, offers.has_senior_mate(place));
            }
            None if place.atlas.me().is_some() => {
                self.find_other_gateways(&mut round);
                self.keep_spare(&mut round);
            }
            None if place.lineage().tree.lacks_majority => self.try_other_hosts(&mut round),
            None => {}
        }
        self.search_absent(&mut round, offers.adrift_since());
        if let Some((heard, _)) = offers.best(now, place)
            && round.is_due(&mut self.recheck, steady(heard.first_at, RECHECK_GAP, RECHECK_GAP))
        {
            round.knocks.push(heard.key);
        }
        round.wake_at
    }

    fn ask_mates(&mut self, round: &mut Round<'_>, since: Time) {
        let place = round.place;
        let mates = place.atlas.mates().iter().filter(|mate| is_outside(place, mate));
        let longest = if place.parent.is_some() { secs(10) } else { secs(2) };
        let rhythm = Rhythm { since, delay: Duration::ZERO, shortest: ms(200), longest };
        if mates.clone().next().is_some() && round.is_due(&mut self.mates, rhythm) {
            round.knock_in_turn(mates.map(|mate| mate.key), MATES_AT_ONCE - 1, self.mates.turn);
        }
    }

    fn ask_uplinks(&mut self, round: &mut Round<'_>, since: Time, has_senior_mate: bool) {
        let place = round.place;
        let uplinks = place.atlas.uplinks().iter().filter(|member| is_outside(place, member)).map(|member| member.key);
        let uplinks = uplinks.chain(place.atlas.strange_contacts());
        let had_remote_parent = place.parent.is_some() && place.is_gateway();
        let delay = match (had_remote_parent, has_senior_mate) {
            (true, _) => Duration::ZERO,
            (false, false) => MATES_FIRST,
            (false, true) => SENIOR_MATE_FIRST,
        };
        // A session's own probes are enough to notice a link that comes back.
        let longest = match place.parent {
            _ if place.branch.spans_sites() => secs(15),
            Some(parent) if !parent.session.is_suspect() => secs(15),
            Some(_) if had_remote_parent => secs(10),
            _ => secs(1),
        };
        if self.uplinks.last_at.is_none_or(|at| at < since) {
            self.uplinks.turn = 0;
        }
        let rhythm = Rhythm { since, delay, shortest: ms(500), longest };
        if uplinks.clone().next().is_some() && round.is_due(&mut self.uplinks, rhythm) {
            round.knock_in_turn(uplinks, 1, self.uplinks.turn - 1);
        }
    }

    /// A mate that is in contact but not beneath this gateway has a way out of its own, and one of the two should go.
    fn find_other_gateways(&mut self, round: &mut Round<'_>) {
        let place = round.place;
        let apart = place.atlas.mates().iter().filter(|mate| is_elsewhere_in_tree(place, mate));
        if place.is_gateway()
            && apart.clone().next().is_some()
            && round.is_due(&mut self.mates, steady(self.placed_at, secs(1), secs(3)))
        {
            round.knock_in_turn(apart.map(|mate| mate.key), MATES_AT_ONCE - 1, self.mates.turn);
        }
    }

    /// The gateway keeps a spare at another site than its parent's. Its standby keeps one too, to take over quickly.
    fn keep_spare(&mut self, round: &mut Round<'_>) {
        let (place, atlas) = (round.place, round.place.atlas);
        let Some(parent) = place.parent.and_then(|parent| atlas.member(&parent.key)) else { return };
        let is_senior = |mate: &Entry| mate.id != parent.id && mate.rank < atlas.rank();
        let mut mates = atlas.mates().iter().filter(|mate| place.branch.contact().contains(mate.id));
        if !place.is_gateway() && mates.any(is_senior) {
            return;
        }
        let spares = atlas.uplinks().iter().filter(|spare| is_elsewhere_in_tree(place, spare));
        if let Some(spare) = spares.min_by_key(|spare| (spare.site == parent.site, atlas.preference(spare)))
            && round.is_due(&mut self.spare, steady(self.placed_at, self.spare_delay, SPARE_GAP))
        {
            round.knocks.push(spare.key);
        }
    }

    fn try_other_hosts(&mut self, round: &mut Round<'_>) {
        let atlas = round.place.atlas;
        let hosts = atlas.mates().iter().chain(atlas.uplinks()).map(|host| host.key).chain(atlas.strange_contacts());
        let rhythm = Rhythm { since: self.placed_at, delay: secs(20), shortest: secs(2), longest: secs(60) };
        if round.is_due(&mut self.uplinks, rhythm) {
            round.knock_in_turn(hosts, 1, self.uplinks.turn);
        }
    }

    /// Any member that is not in contact may be the one way to the rest of the fleet.
    fn search_absent(&mut self, round: &mut Round<'_>, adrift_since: Option<Time>) {
        let (place, atlas) = (round.place, round.place.atlas);
        let is_root = !place.branch.has_ancestors();
        let rhythm = match place.branch.minority_since() {
            Some(since) if adrift_since.is_some() => {
                let has_no_other_way = atlas.uplinks().is_empty() && !place.branch.spans_sites();
                let (delay, longest) = if has_no_other_way { (secs(1), secs(2)) } else { (secs(3), secs(10)) };
                Rhythm { since: since.max(self.placed_at), delay, shortest: secs(1), longest }
            }
            Some(since) => {
                Rhythm { since: since.max(self.placed_at), delay: secs(10), shortest: secs(2), longest: secs(30) }
            }
            // The majority is found by the others, unless they cannot dial it, or take themselves for a majority too.
            None if atlas.me().is_some() && (is_root || !atlas.has_address()) => {
                Rhythm { since: self.placed_at, delay: secs(5), shortest: secs(5), longest: secs(1800) }
            }
            None => return,
        };
        let is_absent = |member: &&Entry| !place.branch.contact().contains(member.id) && atlas.can_dial(member);
        let members = atlas.members();
        let is_anyone_absent = place.branch.contact().len() != members.len();
        if is_anyone_absent && round.is_due(&mut self.search, rhythm) {
            let mut steps = (0..members.len()).map(|_| {
                self.cursor = (self.cursor + STRIDE) % members.len();
                &members[self.cursor]
            });
            round.knocks.extend(steps.find(is_absent).map(|member| member.key));
        }
    }
}

struct Round<'a> {
    now: Time,
    place: &'a Place<'a>,
    knocks: &'a mut Vec<Key>,
    wake_at: Time,
}

impl Round<'_> {
    fn is_due(&mut self, errand: &mut Errand, rhythm: Rhythm) -> bool {
        errand.is_due(self.now, rhythm, &mut self.wake_at)
    }

    /// Knocks at the first, and at some of the others, who take turns.
    fn knock_in_turn(&mut self, mut keys: impl Iterator<Item = Key> + Clone, others: usize, turn: usize) {
        self.knocks.extend(keys.next());
        let count = keys.clone().count();
        self.knocks.extend(keys.cycle().skip(turn * others % count.max(1)).take(others.min(count)));
    }
}

fn steady(since: Time, delay: Duration, gap: Duration) -> Rhythm {
    Rhythm { since, delay, shortest: gap, longest: gap }
}

/// Neither the parent, which the session probes, nor a descendant.
fn is_outside(place: &Place<'_>, member: &Entry) -> bool {
    !place.branch.beneath().contains(member.id) && place.parent.is_none_or(|parent| parent.key != member.key)
}

fn is_elsewhere_in_tree(place: &Place<'_>, member: &Entry) -> bool {
    is_outside(place, member) && place.branch.contact().contains(member.id)
}
