//! Who is there, and who tends to be: what a voter sees of the others, and what each peer can say of itself.

use super::message::Message;
use super::turn::Turn;
use crate::identity::{Instance, PeerId, PeerSet};
use crate::ledger::{Attendance, Uptime};
use crate::time::{Time, Wall};
use std::collections::BTreeMap;
use std::time::Duration;

/// A peer is absent after this long out of contact. Satellite links stall for up to 70 s.
const ABSENT: Duration = Duration::from_secs(90);

/// How long an absence counts against a peer.
const LAPSE_REMEMBERED: Duration = Duration::from_secs(36 * 3600);

/// When a peer reaches each uptime. No laptop that is shut at night gets to the last.
const UPTIMES: [(Uptime, Duration); 2] =
    [(Uptime::Minutes, Duration::from_secs(300)), (Uptime::Overnight, Duration::from_secs(18 * 3600))];

/// How often a peer tells the leader its uptime. Its word holds until it has missed two turns.
const REPEAT: Duration = Duration::from_secs(3600);

/// A voter counts this much ahead, and soon repeats itself, so that it loses no seat to a peer that started with it.
const HEAD_START: Duration = Duration::from_secs(180);
const FIRST_REPEAT: Duration = Duration::from_secs(10);

/// The wall clock gains this much on the steady one only while the machine is suspended, or if it is set.
const SLEEP: Duration = Duration::from_secs(600);

/// Each start of a voter deposes the leader. After this many, each within [`CALM`] of the last, it must first run that long.
const QUICK_STARTS: u32 = 3;
/// Enough for an election and a checkpoint.
const CALM: Duration = Duration::from_secs(60);

/// The council moves to a root that has lasted this long. Each new leader gives silent members ten more minutes, so a root
/// that keeps changing must not take the lead with it.
pub(super) const SETTLED_ROOT: Duration = Duration::from_secs(900);

/// A voter's newest request for a fence.
#[derive(Clone, Copy)]
struct Start {
    nonce: u64,
    calm_at: Time,
    /// How many there were before it, with no calm between.
    earlier: u32,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    /// Since when it has been in contact, or out of it.
    since: Time,
    lapsed_until: Time,
    /// What it last said, and until when that holds.
    uptime: (Uptime, Time),
    start: Option<Start>,
}

/// Every voter keeps this, so a new leader need not start over.
pub(super) struct Presence {
    /// The folder that each voter last spoke from.
    folders: BTreeMap<PeerId, Instance>,
    contact: PeerSet,
    seen: Vec<Sighting>,
    quorum_since: Option<Time>,
    /// The tree's root, and since when.
    root: (Option<PeerId>, Time),
}

impl Presence {
    pub fn new(turn: &Turn) -> Presence {
        let (contact, root) = (turn.cx.contact.clone(), (turn.cx.root, turn.now));
        Presence { folders: BTreeMap::new(), contact, seen: Vec::new(), quorum_since: None, root }
    }

    pub fn update(&mut self, turn: &Turn) {
        self.seen.resize(turn.ledger.roster().len(), Sighting { since: turn.now, ..Sighting::default() });
        if self.contact != *turn.cx.contact {
            for peer in turn.ledger.roster().iter().map(|peer| peer.id) {
                let (was_there, is_there) = (self.contact.contains(peer), turn.cx.contact.contains(peer));
                if is_there && !was_there && self.unchanged_for(turn.now, peer) >= ABSENT {
                    self.seen[usize::from(peer.0)].lapsed_until = turn.now + LAPSE_REMEMBERED;
                }
                if is_there != was_there {
                    self.seen[usize::from(peer.0)].since = turn.now;
                }
            }
            self.contact.clone_from(turn.cx.contact);
        }
        self.quorum_since = turn.has_quorum().then(|| self.quorum_since.unwrap_or(turn.now));
        // A voter whose own link stalls is the root of its site meanwhile.
        if turn.has_quorum() && self.root.0 != turn.cx.root {
            self.root = (turn.cx.root, turn.now);
        }
    }

    /// Whether that peer is at the root's site, and the root has long been the same.
    pub fn is_long_central(&self, turn: &Turn, peer: PeerId) -> bool {
        turn.is_central(peer) && self.root.0 == turn.cx.root && turn.now >= self.root.1 + SETTLED_ROOT
    }

    pub fn note_folder(&mut self, voter: PeerId, instance: Instance) {
        self.folders.insert(voter, instance);
    }

    /// Whether the roster names the folder that this voter runs on. No other could decide alone.
    pub fn is_named(&self, turn: &Turn, voter: PeerId) -> bool {
        let folder = if voter == turn.me { Some(&turn.instance) } else { self.folders.get(&voter) };
        folder == turn.ledger.roster().get(voter).map(|it| &it.profile.instance)
    }

    pub fn note_uptime(&mut self, now: Time, peer: PeerId, uptime: Uptime) {
        if let Some(seen) = self.seen.get_mut(usize::from(peer.0)) {
            seen.uptime = (uptime, now + 3 * REPEAT);
        }
    }

    /// That voter asks for a fence, as it does with another nonce after each start.
    pub fn note_start(&mut self, turn: &Turn, peer: PeerId, nonce: u64) {
        let Some(Sighting { start, .. }) = self.seen.get_mut(usize::from(peer.0)) else { return };
        if start.is_none_or(|last| last.nonce != nonce) {
            let earlier = start.filter(|last| turn.now < last.calm_at).map_or(0, |last| last.earlier.saturating_add(1));
            *start = Some(Start { nonce, calm_at: turn.now + turn.patience(CALM), earlier });
        }
    }

    /// Whether that voter keeps restarting, and the others make a majority without it.
    pub fn is_kept_waiting(&self, turn: &Turn, peer: PeerId) -> bool {
        let is_restless = |peer: PeerId| {
            let start = self.seen.get(usize::from(peer.0)).and_then(|seen| seen.start);
            start.is_some_and(|start| start.earlier >= QUICK_STARTS && turn.now < start.calm_at)
        };
        let steady = turn.ledger.voters().iter().filter(|&&voter| turn.reaches(voter) && !is_restless(voter));
        is_restless(peer) && steady.count() >= turn.majority()
    }

    /// Since when a majority of the voters has been in contact.
    pub fn quorum_since(&self) -> Option<Time> {
        self.quorum_since
    }

    /// Time during which this voter was itself cut off says nothing about the others.
    pub fn unchanged_for(&self, now: Time, peer: PeerId) -> Duration {
        let since = self.seen.get(usize::from(peer.0)).map_or(now, |seen| seen.since);
        now - since.max(self.quorum_since.unwrap_or(now))
    }

    pub fn is_absent(&self, turn: &Turn, peer: PeerId) -> bool {
        !turn.reaches(peer) && self.unchanged_for(turn.now, peer) >= ABSENT
    }

    pub fn attendance(&self, turn: &Turn, peer: PeerId) -> Attendance {
        let Sighting { lapsed_until, uptime: (uptime, until), .. } =
            self.seen.get(usize::from(peer.0)).copied().unwrap_or_default();
        let uptime = if turn.now < until { uptime } else { Uptime::Moments };
        Attendance { uptime, has_lapsed: turn.now < lapsed_until, is_central: self.is_long_central(turn, peer) }
    }
}

/// Tells the leader how long this peer has been running. A leader that is itself shut at night cannot see who else is,
/// and none sees a quick restart.
pub(super) struct UptimeClock {
    since: Time,
    /// Both clocks at the last turn.
    clocks: Option<(Time, Wall)>,
    /// What it last said, in which term, since when, and when it says so again.
    told: Option<(Uptime, u64)>,
    told_since: Time,
    repeat_at: Time,
}

impl UptimeClock {
    pub fn new(now: Time) -> UptimeClock {
        UptimeClock { since: now, clocks: None, told: None, told_since: now, repeat_at: now }
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        if let Some((then, wall)) = self.clocks.replace((turn.now, turn.cx.wall))
            && Duration::from_secs(turn.cx.wall.unix_seconds.saturating_sub(wall.unix_seconds))
                > turn.now - then + SLEEP
        {
            self.since = turn.now;
        }
        let is_voter = turn.ledger.voters().contains(&turn.me);
        let head_start = if is_voter { HEAD_START } else { Duration::ZERO };
        let reached =
            UPTIMES.into_iter().take_while(|&(_, after)| turn.is_due(self.since + (after - head_start))).last();
        let news = (reached.map_or(Uptime::Moments, |(uptime, _)| uptime), turn.ledger.position().term);
        // A leader takes a short uptime for granted, and needs correcting only where that costs a seat.
        let matters = news.0 > Uptime::Moments || is_voter;
        let Some(leader) = turn.ledger.leader().filter(|&leader| matters && turn.reaches(leader)) else { return };
        if self.told.replace(news) != Some(news) {
            (self.told_since, self.repeat_at) = (turn.now, turn.now);
        }
        if turn.is_due(self.repeat_at) {
            let pause = if is_voter { (turn.now - self.told_since).clamp(FIRST_REPEAT, REPEAT) } else { REPEAT };
            self.repeat_at = turn.now + pause;
            turn.wake(self.repeat_at);
            turn.send(leader, Message::Uptime(news.0));
        }
    }
}
