//! Whom to solicit, and when.
//!
//! Solicitations inside the site are free. One at another site may cost a handshake of the transport's, so those slow down the
//! longer nothing comes of them. The exception is a site with no way out at all, for which time matters most.

use super::topology::RankedMember;
use super::{Offers, Place};
use crate::identity::Key;
use crate::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

const MATES_AT_ONCE: usize = 8;
/// A peer with no parent first sees whether one at its own site will do.
const MATES_FIRST_MILLIS: u64 = 50;
const SENIOR_MATE_FIRST_MILLIS: u64 = 1500;
/// Keeps the transport's connection to the spare open, for which it must be used every five minutes.
const SPARE_GAP_MILLIS: u64 = 240_000;
const BETTER_GAP_MILLIS: u64 = 25_000;
const SECOND_TRY: Duration = Duration::from_millis(100);
const ROLL_CALL_SITES: usize = 3;
const HUB_ANSWERS_IN: Duration = Duration::from_millis(850);
const FOR_EVER: Duration = Duration::from_secs(1 << 30);
const CALL_BACK_FOR: Duration = Duration::from_secs(15);
const FEW_MEMBERS: usize = 16;
/// Prime, and larger than any roster, so that steps of this size visit every member.
const STRIDE: usize = 65_537;

/// One reason to solicit, again and again.
#[derive(Default)]
struct Retry {
    last_at: Option<Time>,
    /// Starts at zero whenever the reason arises anew.
    turn: usize,
}

/// A retry's backoff. It slows to an eighth of the time that it has been going, within its bounds.
struct Backoff {
    since: Time,
    delay: Duration,
    shortest: Duration,
    longest: Duration,
}

fn backoff(since: Time, delay_millis: u64, shortest_millis: u64, longest_millis: u64) -> Backoff {
    let [delay, shortest, longest] = [delay_millis, shortest_millis, longest_millis].map(Duration::from_millis);
    Backoff { since, delay, shortest, longest }
}

impl Backoff {
    /// For a site that pays for each try. It begins as fast, and slows down to this many seconds, if it would not anyway.
    fn metered(self, longest_seconds: u64) -> Backoff {
        Backoff { longest: self.longest.max(Duration::from_secs(longest_seconds)), ..self }
    }
}

impl Retry {
    /// Whether to solicit now. Lowers `wake_at` to the time after that.
    fn is_due(&mut self, now: Time, backoff: Backoff, wake_at: &mut Time) -> bool {
        let after = |last_at: Time| last_at + ((last_at - backoff.since) / 8).clamp(backoff.shortest, backoff.longest);
        let last_at = self.last_at.filter(|&at| at >= backoff.since);
        let due_at = last_at.map_or(backoff.since + backoff.delay, after);
        let is_due = now >= due_at;
        if is_due {
            (self.last_at, self.turn) = (Some(now), last_at.map_or(0, |_| self.turn + 1));
        }
        *wake_at = (*wake_at).min(if is_due { after(now) } else { due_at });
        is_due
    }
}

#[derive(Default)]
pub struct Discovery {
    mates: Retry,
    first_candidate: Retry,
    /// The first solicitation or its answer may be lost, and people are waiting.
    second_try: Retry,
    /// The first candidate has not answered, so more may have failed than the parent. Asks one peer of each site.
    sweep: Retry,
    candidates: Retry,
    roll_call: Retry,
    spare: Retry,
    search: Retry,
    /// Asks again after an offer that waits to be taken.
    recheck: Retry,
    spare_key: Option<Key>,
    /// The spare, while it would be a better parent, and whether the present one is crowded.
    sought: Option<(Key, bool)>,
    sought_since: Time,
    /// Who last solicited from a better tree, and when.
    caller: Option<(Key, Time)>,
    call_back: Retry,
    /// The search's position among the members.
    cursor: usize,
    /// When this peer last took a parent.
    placed_at: Time,
    /// Spreads a fleet that started together.
    spare_delay_millis: u64,
}

impl Discovery {
    pub fn new(now: Time, rng: &mut SmallRng) -> Discovery {
        let (cursor, spare_delay_millis) = (rng.random::<u16>().into(), rng.random_range(3000..15_000));
        Discovery { cursor, spare_delay_millis, placed_at: now, ..Discovery::default() }
    }

    /// Whom an orphan asks first.
    pub fn spare(&self) -> Option<Key> {
        self.spare_key
    }

    pub fn note_moved(&mut self, now: Time) {
        self.placed_at = now;
    }

    /// The caller may not solicit again for minutes, and may be our only way, so one lost packet must not end the matter.
    pub fn note_caller(&mut self, now: Time, key: Key) {
        if self.caller.is_none_or(|(caller, _)| caller != key) {
            self.caller = Some((key, now));
        }
    }

    /// Adds the peers to solicit now, and returns when to call again if nothing changes.
    pub fn plan(&mut self, now: Time, place: &Place<'_>, offers: &Offers, targets: &mut Vec<Key>) -> Time {
        let mut round = Round { now, place, targets, wake_at: Time::NEVER };
        match offers.orphaned_since() {
            Some(since) => {
                self.ask_mates(&mut round, since);
                self.ask_candidates(&mut round, since, offers.has_senior_mate(place));
                self.call_roll(&mut round, since);
            }
            None if place.topology.me().is_some() => {
                self.find_other_gateways(&mut round);
                self.keep_spare(&mut round);
            }
            None if !place.lineage().has_quorum => self.try_other_hosts(&mut round),
            None => {}
        }
        self.search_absent(&mut round, offers.orphaned_since());
        self.caller = self.caller.filter(|&(_, at)| now - at < CALL_BACK_FOR && at >= self.placed_at);
        if let Some((key, at)) = self.caller
            && round.is_due(&mut self.call_back, backoff(at, 1000, 1000, 2000))
        {
            round.targets.push(key);
        }
        if let Some((heard, _)) = offers.best(now, place)
            && round.is_due(&mut self.recheck, backoff(heard.first_at, 400, 400, 400))
        {
            round.targets.push(heard.key);
        }
        round.wake_at
    }

    fn ask_mates(&mut self, round: &mut Round<'_>, since: Time) {
        let place = round.place;
        let mates = place.topology.mates().iter().filter(|mate| is_outside(place, mate)).map(|mate| mate.key);
        let mates = mates.chain(place.topology.removed_inviter().filter(|key| place.topology.is_at_this_site(key)));
        let backoff = backoff(since, 0, 200, if place.parent.is_some() { 10_000 } else { 2000 });
        if mates.clone().next().is_some() && round.is_due(&mut self.mates, backoff) {
            round.solicit_in_turn(mates, MATES_AT_ONCE, self.mates.turn);
        }
    }

    /// One of them is asked often, the spare if there was one, and the others if that does not answer.
    fn ask_candidates(&mut self, round: &mut Round<'_>, since: Time, has_senior_mate: bool) {
        let place = round.place;
        let planned = || place.topology.candidates().iter().filter(|member| is_outside(place, member));
        let candidates = planned().map(|member| member.key).chain(place.topology.strange_contacts());
        let spare = self.spare_key.filter(|&key| planned().any(|member| member.key == key));
        let Some(first) = spare.or(candidates.clone().next()) else { return };
        // During an outage, solicitations cost a fraction of what the probes do.
        let probe_millis = place.parent.map_or(0, |parent| parent.session.probe_interval(round.now).as_millis() as u64);
        let (often, in_turn) = match place.parent {
            // Most likely the site's own link is out, and the session's probes will notice when it is back. But the
            // parent may be gone by then.
            Some(_) if place.is_gateway() && !place.branch.spans_sites() => {
                (backoff(since, 0, 700, (10 * probe_millis).max(700)), backoff(since, 1500, 2000, 30_000))
            }
            _ => {
                let delay = if has_senior_mate { SENIOR_MATE_FIRST_MILLIS } else { MATES_FIRST_MILLIS };
                let longest = if place.branch.spans_sites() { 15_000 } else { 1000 };
                (backoff(since, delay, 500, longest), backoff(since, delay, 500, 2 * longest))
            }
        };
        let (often, in_turn) =
            if place.topology.is_metered() { (often.metered(5), in_turn.metered(15)) } else { (often, in_turn) };
        let second_at = often.delay + SECOND_TRY;
        let once = Backoff { delay: second_at, shortest: FOR_EVER, longest: FOR_EVER, since };
        if round.is_due(&mut self.first_candidate, often) | round.is_due(&mut self.second_try, once) {
            round.targets.push(first);
        }
        // A hub nearly always answers within a round trip, and has space. A relay's equal may not.
        let relay = place.parent.filter(|it| !it.session.is_local()).and_then(|it| place.topology.member(&it.key));
        let delay = second_at
            + if relay.is_some_and(|it| !place.topology.is_hub(it)) { Duration::ZERO } else { HUB_ANSWERS_IN };
        let gaps_millis = match place.parent {
            Some(parent) => parent.session.is_busy().then_some([20 * probe_millis, 40 * probe_millis]),
            // The fleet may have gone on without its root, and nobody there is probing for it.
            None => (place.topology.is_root() && !place.branch.spans_sites()).then_some([1000; 2]),
        };
        if let Some([shortest, longest]) = gaps_millis
            && round.is_due(&mut self.sweep, Backoff { delay, ..backoff(since, 0, shortest, longest) })
        {
            let mut sites = Vec::from_iter(planned());
            sites.sort_by_key(|member| member.site);
            sites.dedup_by_key(|member| member.site);
            round.targets.extend(sites.iter().map(|member| member.key));
        }
        let others = candidates.filter(|&key| key != first);
        if others.clone().next().is_some() && round.is_due(&mut self.candidates, in_turn) {
            round.solicit_in_turn(others, 1, self.candidates.turn);
        }
    }

    /// The site's link works, yet no candidate will do, as when the fleet has split. So each site is asked once, best first.
    /// The fragments then gather under the same few, and sites that are alone hear of them.
    fn call_roll(&mut self, round: &mut Round<'_>, since: Time) {
        let (place, topology) = (round.place, round.place.topology);
        if !place.branch.spans_sites() {
            return;
        }
        let mut sites = Vec::from_iter(topology.members().iter().filter(|it| it.has_address && !topology.is_mate(it)));
        sites.dedup_by_key(|member| member.site);
        let is_begun = self.roll_call.last_at.is_some_and(|at| at >= since);
        let is_done = is_begun && (self.roll_call.turn + 1) * ROLL_CALL_SITES >= sites.len();
        if !is_done && round.is_due(&mut self.roll_call, backoff(since, 2500, 400, 400)) {
            let next = sites.iter().skip(self.roll_call.turn * ROLL_CALL_SITES).take(ROLL_CALL_SITES);
            round.targets.extend(next.filter(|member| is_outside(place, member)).map(|member| member.key));
        }
    }

    /// A mate that is in contact but not beneath this gateway has a way out of its own, and one of the two should go.
    fn find_other_gateways(&mut self, round: &mut Round<'_>) {
        let place = round.place;
        let apart = place.topology.mates().iter().filter(|mate| is_elsewhere_in_tree(place, mate));
        if place.is_gateway()
            && apart.clone().next().is_some()
            && round.is_due(&mut self.mates, backoff(self.placed_at, 1000, 3000, 10_000))
        {
            round.solicit_in_turn(apart.map(|mate| mate.key), MATES_AT_ONCE, self.mates.turn);
        }
    }

    /// The gateway keeps a spare at another site than its parent's. Its standby keeps one too, to take over quickly.
    fn keep_spare(&mut self, round: &mut Round<'_>) {
        let (place, topology) = (round.place, round.place.topology);
        let Some(parent) = place.parent.and_then(|parent| topology.member(&parent.key)) else { return };
        let is_senior = |mate: &RankedMember| mate.id != parent.id && mate.rank < topology.rank();
        let mut mates = topology.mates().iter().filter(|mate| place.branch.contact().contains(mate.id));
        if !place.is_gateway() && mates.any(is_senior) {
            return;
        }
        let spares = topology.candidates().iter().filter(|spare| is_elsewhere_in_tree(place, spare));
        let Some(spare) = spares.min_by_key(|spare| (spare.site == parent.site, topology.preference(spare))) else {
            return;
        };
        self.spare_key = Some(spare.key);
        let is_crowded = place.parent.is_some_and(|parent| parent.is_crowded);
        let is_better = place.is_gateway() && (is_crowded || topology.prefers(spare, parent));
        let sought = is_better.then_some((spare.key, is_crowded));
        if std::mem::replace(&mut self.sought, sought) != sought {
            self.sought_since = round.now;
        }
        let backoff = if is_better {
            // The place in the plan may be free in a moment, and is worth more than a lesser one.
            let delay = if topology.is_planned_parent(spare) { 0 } else { self.spare_delay_millis };
            backoff(self.sought_since.max(self.placed_at), delay, 2000, BETTER_GAP_MILLIS)
        } else if topology.is_metered() {
            // A failover takes a handshake more.
            return;
        } else {
            backoff(self.placed_at, self.spare_delay_millis, SPARE_GAP_MILLIS, SPARE_GAP_MILLIS)
        };
        if round.is_due(&mut self.spare, backoff) {
            round.targets.push(spare.key);
        }
    }

    fn try_other_hosts(&mut self, round: &mut Round<'_>) {
        let topology = round.place.topology;
        let hosts = topology
            .mates()
            .iter()
            .chain(topology.candidates())
            .map(|host| host.key)
            .chain(topology.strange_contacts());
        if round.is_due(&mut self.candidates, backoff(self.placed_at, 20_000, 2000, 60_000)) {
            round.solicit_in_turn(hosts, 2, self.candidates.turn);
        }
    }

    /// Any member that is not in contact may be the one way to the rest of the fleet.
    fn search_absent(&mut self, round: &mut Round<'_>, orphaned_since: Option<Time>) {
        let (place, topology) = (round.place, round.place.topology);
        let since = place.branch.minority_since().unwrap_or_default().max(self.placed_at);
        // Two trees can each be the majority of their own roster. But one of them then has at most half of all peers, the
        // removed included, and there every peer searches as a root does.
        let is_outnumbered = 2 * place.branch.contact().len() <= topology.members().len() + topology.removed().len();
        // So they do without the council, which may have retired them all, and looks for nobody that is out for good.
        let is_in_doubt = is_outnumbered || !place.branch.lineage().has_quorum;
        let is_root = !place.branch.has_ancestors() || (is_in_doubt && place.branch.minority_since().is_none());
        let backoff = if place.branch.minority_since().is_none() {
            // The majority is found by the others, unless they cannot dial it, or take themselves for a majority too.
            // The larger the fleet, the less likely that this peer is their only way, and less still if it has an address.
            let scale = (topology.members().len() as u64 / 16).max(1);
            if topology.me().is_none() {
                return;
            }
            let soonest = if topology.has_address() && !is_root { 300_000 } else { 5000 } * scale;
            let since = if is_root || scale == 1 { since.max(place.branch.lost_contact_at()) } else { since };
            backoff(since, soonest, soonest, if is_root { 60_000 } else { 600_000 } * scale)
        } else if place.branch.contact().len() > topology.mates().len() + 1 || place.branch.spans_sites() {
            // The site's link works, so the fleet is split.
            if is_root { backoff(since, 3000, 1000, 10_000) } else { backoff(since, 10_000, 2000, 30_000) }
        } else if orphaned_since.is_none() {
            backoff(since, 15_000, 8000, 30_000)
        } else if topology.candidates().is_empty() {
            backoff(since, 1000, 1000, 2000)
        } else {
            backoff(since, 10_000, 4000, 15_000)
        };
        // An orphan pays for a call to its candidates every 15 s anyway. Among a few others, it can afford to find the right one.
        let asks_the_rest =
            topology.is_metered() && orphaned_since.is_some() && topology.members().len() <= FEW_MEMBERS;
        let backoff = match (topology.is_metered(), place.branch.minority_since()) {
            _ if asks_the_rest => backoff.metered(30),
            (true, None) if !is_root => backoff.metered(6 * 3600),
            (true, _) => backoff.metered(300),
            (false, _) => backoff,
        };
        let (members, removed) = (topology.members(), topology.removed());
        let is_anyone_absent = place.branch.contact().len() != members.len()
            || topology.strange_contacts().next().is_some()
            || !removed.is_empty();
        if !is_anyone_absent || !round.is_due(&mut self.search, backoff) {
            return;
        }
        // A metered site pays for being called, and may be silent on purpose. If it can call this tree, it is left to.
        // Two metered trees must not leave it to each other, so one that is in doubt calls. A minority always is.
        let is_called = !(topology.is_metered() && is_in_doubt)
            && members.iter().any(|member| member.has_address && place.branch.contact().contains(member.id));
        let is_absent = |member: &&RankedMember| {
            let is_spared = is_called && topology.is_metered_elsewhere(&member.key)
                || asks_the_rest && topology.candidates().iter().any(|it| it.id == member.id);
            !place.branch.contact().contains(member.id) && topology.can_dial(member) && !is_spared
        };
        // But they may be calling another machine with this key, or this one's old address. So a minority that has found no
        // other site calls one of them at its 1st, 2nd, 4th, 8th try and so on: about fifteen calls in the first day.
        let is_lost = place.branch.minority_since().is_some() && !place.branch.spans_sites();
        if is_called && is_root && is_lost && self.search.turn.is_power_of_two() {
            let spared = members.iter().filter(|it| topology.can_dial(it) && topology.is_metered_elsewhere(&it.key));
            round.solicit_in_turn(spared.map(|member| member.key), 1, self.search.turn.ilog2() as usize);
        }
        // A contact that the roster lacks is a sign that the roster is old.
        round.solicit_in_turn(topology.strange_contacts(), 1, self.search.turn);
        // The removed may be back, and be the whole fleet now, with no more reason to look for us than we have for them.
        let removed = removed.iter().copied().filter(|key| !(is_called && topology.is_metered_elsewhere(key)));
        round.solicit_in_turn(removed, 1, self.search.turn);
        // Those that the gateway has failed to reach are still the likeliest way out.
        let planned = topology.candidates().iter().filter(|_| !is_root && self.search.turn.is_multiple_of(2));
        let steps = (0..members.len()).map(|_| {
            self.cursor = (self.cursor + STRIDE) % members.len();
            &members[self.cursor]
        });
        let mut absent = planned.skip(self.search.turn / 2).take(1).chain(steps).filter(is_absent);
        round.targets.extend(absent.next().map(|member| member.key));
    }
}

struct Round<'a> {
    now: Time,
    place: &'a Place<'a>,
    targets: &'a mut Vec<Key>,
    wake_at: Time,
}

impl Round<'_> {
    fn is_due(&mut self, retry: &mut Retry, backoff: Backoff) -> bool {
        retry.is_due(self.now, backoff, &mut self.wake_at)
    }

    /// Solicits some of them, and at the next few on the next turn.
    fn solicit_in_turn(&mut self, keys: impl Iterator<Item = Key> + Clone, some: usize, turn: usize) {
        let count = keys.clone().count();
        self.targets.extend(keys.cycle().skip(turn * some % count.max(1)).take(some.min(count)));
    }
}

/// Neither the parent, which the session probes, nor a descendant.
fn is_outside(place: &Place<'_>, member: &RankedMember) -> bool {
    !place.branch.beneath().contains(member.id) && place.parent.is_none_or(|parent| parent.key != member.key)
}

fn is_elsewhere_in_tree(place: &Place<'_>, member: &RankedMember) -> bool {
    is_outside(place, member) && place.branch.contact().contains(member.id)
}
