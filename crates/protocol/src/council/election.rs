//! When a follower stands for election.
//!
//! There are no heartbeats. The tree already says who is in contact, and a follower that has work and has not heard
//! from its leader asks after it. One that no longer leads says so. Silence is the weakest evidence, since an answer
//! waits behind whatever else is on its links.
//!
//! A leader away from the root reaches most voters and members by way of it, which doubles the time of each decision. So a
//! [central](Turn::is_central) voter stands first, and in time also stands against a leader that answers.

use super::message::Message;
use super::presence::{Presence, SETTLED_ROOT};
use super::turn::Turn;
use crate::identity::PeerId;
use crate::time::Time;
use rand::Rng;
use std::time::Duration;

/// How often a voter looks for work.
pub(super) const LOOK: Duration = Duration::from_secs(5);

/// How long the leader may be quiet before it is asked after, with and without work, and how long it has to answer.
const QUIET_WHEN_BUSY: Duration = Duration::from_secs(10);
const QUIET_WHEN_IDLE: Duration = Duration::from_secs(600);
const TIME_TO_ANSWER: Duration = Duration::from_secs(10);

/// What may be ahead of its answer on any link, besides the next checkpoint.
const QUEUED_BYTES: usize = 2 << 10;

/// How long a nudge, or a ledger that is not yet stable, counts as work.
const BUSY_FOR: Duration = Duration::from_secs(45);

/// Voters stand this far apart, the central ones first and then in the ledger's order, so that the best connected usually wins
/// unopposed. It doubles with each failure, or two that are farther apart than this would split the vote again and again.
const RANK_GAP: Duration = Duration::from_secs(2);

/// Two round trips on a slow link. It doubles with each failure.
const CAMPAIGN: Duration = Duration::from_secs(6);
const MAX_DOUBLINGS: u32 = 2;
/// After that it still doubles now and then, since links that this voter cannot see may be slower than it thinks.
const FAILURES_PER_LATE_DOUBLING: u32 = 8;
const MAX_LATE_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Election {
    /// The leader, and its term.
    leader: Option<(PeerId, u64)>,
    heard: Time,
    asked_since: Option<Time>,
    busy_until: Time,
    look_at: Time,
    stand_at: Option<Time>,
    /// How many campaigns have come to nothing since it last had a leader.
    failures: u32,
    /// Since when this leader has had no challenge from this voter.
    unchallenged_since: Time,
}

impl Election {
    pub fn leader(&self, term: u64) -> Option<PeerId> {
        self.leader.filter(|leader| leader.1 >= term).map(|leader| leader.0)
    }

    pub fn is_standing(&self) -> bool {
        self.stand_at.is_some()
    }

    pub fn hear_from(&mut self, now: Time, leader: PeerId, term: u64) {
        if self.leader.is_none_or(|known| term >= known.1) {
            if self.leader != Some((leader, term)) {
                self.unchallenged_since = now;
            }
            (self.leader, self.heard, self.asked_since) = (Some((leader, term)), now, None);
        }
    }

    /// That peer has restarted or stepped down.
    pub fn forget(&mut self, peer: PeerId) {
        self.leader = self.leader.filter(|leader| leader.0 != peer);
    }

    pub fn expect_work(&mut self, now: Time) {
        self.busy_until = now + BUSY_FOR;
    }

    /// Leaves another candidate time to win.
    pub fn stand_back(&mut self, turn: &mut Turn) {
        let late = (self.failures / FAILURES_PER_LATE_DOUBLING).min(MAX_LATE_DOUBLINGS);
        let campaign = CAMPAIGN * (1 << (self.failures.min(MAX_DOUBLINGS) + late));
        self.stand_at = Some(self.slot(turn) + turn.patience(campaign));
    }

    /// Whether to campaign now.
    pub fn advance(&mut self, turn: &mut Turn, presence: &Presence, term: u64) -> bool {
        let is_there = |&leader: &PeerId| leader != turn.me && turn.reaches(leader);
        let leader = self.leader(term).filter(is_there).filter(|leader| turn.ledger.voters().contains(leader));
        let is_content = |leader| self.answers(turn, leader) && !self.challenges(turn, presence, leader);
        if leader.is_some_and(is_content) || !turn.has_quorum() {
            (self.stand_at, self.failures) = (None, 0);
            return false;
        }
        let stand_at = self.stand_at.unwrap_or_else(|| self.slot(turn));
        self.stand_at = Some(stand_at);
        if !turn.is_due(stand_at) {
            return false;
        }
        self.stand_back(turn);
        self.failures += 1;
        turn.wake(turn.now);
        true
    }

    /// Whether this voter would lead better. It tries for the length of one campaign, and then not for as long again.
    fn challenges(&mut self, turn: &Turn, presence: &Presence, leader: PeerId) -> bool {
        let is_fit = turn.cx.held == turn.ledger.newest().index && !turn.cx.is_damaged && turn.cx.lag.is_zero();
        let is_better = presence.is_long_central(turn, turn.me) && !turn.is_central(leader);
        if self.failures > 0 && self.stand_at.is_some_and(|at| turn.now >= at) {
            self.unchallenged_since = turn.now;
        }
        is_better && is_fit && turn.now >= self.unchallenged_since + SETTLED_ROOT
    }

    fn answers(&mut self, turn: &mut Turn, leader: PeerId) -> bool {
        if turn.is_due(self.look_at) {
            self.look_at = turn.now + LOOK;
            turn.wake(self.look_at);
            let (quiet, holds_uncut) = (turn.now - self.heard, turn.holds_uncut());
            let is_busy = holds_uncut || turn.now < self.busy_until || self.asked_since.is_some();
            if quiet >= if is_busy { QUIET_WHEN_BUSY } else { QUIET_WHEN_IDLE } {
                self.asked_since.get_or_insert(turn.now);
                turn.send(leader, Message::Nudge { holds_uncut });
            }
        }
        let patience = || turn.patience(TIME_TO_ANSWER) + turn.time_to_spread(QUEUED_BYTES + turn.uncut_bytes());
        self.asked_since.is_none_or(|since| turn.now < since + patience())
    }

    fn slot(&self, turn: &mut Turn) -> Time {
        let mut order = turn.ledger.voters().to_vec();
        order.sort_by_key(|&voter| !turn.is_central(voter));
        let ahead = order.into_iter().take_while(|&voter| voter != turn.me);
        let rank = ahead.filter(|&voter| turn.reaches(voter)).count() as u32;
        let alone = turn.ledger.voters().len() == 1;
        let jitter = if alone { 0 } else { turn.rng.random_range(100..500 << self.failures.min(MAX_DOUBLINGS)) };
        let gap = RANK_GAP * (1 << self.failures.min(MAX_DOUBLINGS));
        turn.now + (gap + turn.cx.lag + turn.detour() / 2) * rank + Duration::from_millis(jitter)
    }
}
