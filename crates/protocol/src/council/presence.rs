//! Who is there, and who tends to be: what a voter sees of the others, and what each peer can say of itself.

use super::message::Message;
use super::turn::Turn;
use crate::identity::{PeerId, PeerSet};
use crate::ledger::Attendance;
use crate::time::{Time, Wall};
use std::time::Duration;

/// A peer is absent after this long out of contact. Satellite links stall for up to 70 s.
const ABSENT: Duration = Duration::from_secs(90);

/// How long an absence counts against a peer.
const LAPSE_REMEMBERED: Duration = Duration::from_secs(36 * 3600);

/// No laptop that is shut at night runs for this long.
const LONGER_THAN_A_DAYS_WORK: Duration = Duration::from_secs(18 * 3600);

/// How often a peer that stays on says so. Its word holds until it has missed two turns.
const REPEAT: Duration = Duration::from_secs(3600);

/// The wall clock gains this much on the steady one only while the machine is suspended, or if it is set.
const SLEEP: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default)]
struct Seen {
    /// Since when it has been in contact, or out of it.
    since: Time,
    lapsed_until: Time,
    stays_on_until: Time,
}

/// Every voter keeps this, so a new leader need not start over.
pub(super) struct Presence {
    contact: PeerSet,
    seen: Vec<Seen>,
    quorum_since: Option<Time>,
}

impl Presence {
    pub fn new(turn: &Turn) -> Presence {
        Presence { contact: turn.cx.contact.clone(), seen: Vec::new(), quorum_since: None }
    }

    pub fn update(&mut self, turn: &Turn) {
        self.seen.resize(turn.ledger.roster().len(), Seen { since: turn.now, ..Seen::default() });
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
    }

    pub fn note_stays_on(&mut self, now: Time, peer: PeerId) {
        if let Some(seen) = self.seen.get_mut(usize::from(peer.0)) {
            seen.stays_on_until = now + 3 * REPEAT;
        }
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

    pub fn attendance(&self, now: Time, peer: PeerId) -> Attendance {
        match self.seen.get(usize::from(peer.0)) {
            Some(seen) if now < seen.lapsed_until => Attendance::Lapsed,
            Some(seen) if now < seen.stays_on_until => Attendance::StaysOn,
            _ => Attendance::Unknown,
        }
    }
}

/// Tells the leader when this peer stays on. A leader that is itself shut at night cannot see who else is.
pub(super) struct Uptime {
    since: Time,
    /// Both clocks at the last turn.
    clocks: Option<(Time, Wall)>,
    /// In which term it last said so, and when it does again.
    told: (u64, Time),
}

impl Uptime {
    pub fn new(now: Time) -> Uptime {
        Uptime { since: now, clocks: None, told: (0, now) }
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        if let Some((then, wall)) = self.clocks.replace((turn.now, turn.cx.wall))
            && Duration::from_secs(turn.cx.wall.unix_seconds.saturating_sub(wall.unix_seconds))
                > turn.now - then + SLEEP
        {
            self.since = turn.now;
        }
        let term = turn.ledger.position().term;
        if let Some(leader) = turn.ledger.leader().filter(|&leader| turn.reaches(leader))
            && turn.is_due(self.since + LONGER_THAN_A_DAYS_WORK)
            && (self.told.0 != term || turn.is_due(self.told.1))
        {
            self.told = (term, turn.now + REPEAT);
            turn.wake(self.told.1);
            turn.send(leader, Message::StaysOn);
        }
    }
}
