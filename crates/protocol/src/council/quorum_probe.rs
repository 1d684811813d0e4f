//! Listening for any sign of life before the council is given up.
//!
//! A ledger that stands still is not enough, since an update can take minutes to cross a thin link. So the voters are
//! asked whether they have read further, by messages that do not wait for it. A council that works then decides something.
//! Those messages can be slow too, so the silence of voters that are in contact counts for nothing.
//! Voters that are starved drop out of contact too. So among peers that have lately been slow, each round is that much longer.

use super::message::Message;
use super::turn::Turn;
use crate::identity::{PeerId, PeerSet};
use crate::time::{Time, is_sleep};
use crate::wait::Cause;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROUND: Duration = Duration::from_secs(10);
/// Enough for voters to confirm each other, and to elect a leader.
const ROUNDS: u32 = 9;

/// It counts rounds rather than time, in which the process may have stood still.
///
/// Slow voters can take longer to answer them all than an operator's request waits. So an order that is given again at once
/// goes on from the last one's count. A longer gap between two counts as a sleep.
#[derive(Default)]
pub(super) struct QuorumProbe {
    rounds: u32,
    round_began: Time,
    asks_at: Time,
    had_quorum: bool,
    /// Who has answered since the last round that counted, and in how many rounds a majority of the voters has.
    heard: PeerSet,
    answered_rounds: u32,
}

impl QuorumProbe {
    pub fn begin_again(&mut self) {
        (self.rounds, self.answered_rounds, self.heard) = (0, 0, PeerSet::default());
    }

    pub fn progress(&self) -> Cause {
        Cause::Listening { rounds_left: ROUNDS + 1 - self.rounds.max(1) }
    }

    /// The question may be old, and this peer may have read as far since. But then no leader was made to prove itself.
    pub fn hear(&mut self, from: PeerId, has_read_further: bool) {
        if has_read_further { self.begin_again() } else { self.heard.insert(from) }
    }

    pub fn is_over(&mut self, turn: &mut Turn) -> bool {
        let gains_quorum = !std::mem::replace(&mut self.had_quorum, turn.has_quorum()) && self.had_quorum;
        if is_sleep(turn.now - self.asks_at, turn.cx.lag) {
            self.begin_again();
        } else if gains_quorum {
            // It gets its full time, but only once: it may come and go for ever without deciding anything.
            self.rounds = self.answered_rounds;
        }
        if !turn.is_due(self.asks_at) {
            return false;
        }
        self.asks_at = turn.now + ROUND;
        turn.wake(self.asks_at);
        if self.rounds > 0 && turn.now < self.round_began + turn.patience_for_a_sign(ROUND) {
            return false;
        } else if self.rounds == ROUNDS {
            return true;
        }
        let answers = turn.ledger.voters().iter().filter(|&&voter| voter == turn.me || self.heard.contains(voter));
        let is_answered = answers.count() >= turn.majority();
        if is_answered || !turn.has_quorum() {
            (self.rounds, self.round_began, self.heard) = (self.rounds + 1, turn.now, PeerSet::default());
        }
        self.answered_rounds += u32::from(is_answered);
        // The voters may have changed in what this peer has not read.
        for peer in BTreeSet::from_iter(turn.other_voters().into_iter().chain(turn.cx.parent)) {
            turn.send(peer, Message::Listening(turn.ledger.index()));
        }
        false
    }
}

/// When a voter that is fit to vote last told each listener that it had no news.
///
/// Among slow peers it takes several times their lag to give up on a leader and elect another. Such a voter spaces its
/// answers by that lag, so that the rounds outlast an election. Otherwise its very patience would prove the council dead.
#[derive(Default)]
pub(super) struct Listeners(BTreeMap<PeerId, Time>);

impl Listeners {
    pub fn may_answer(&mut self, turn: &Turn, listener: PeerId) -> bool {
        let pause = 2 * turn.cx.lag + turn.detour();
        self.0.retain(|_, answered| turn.now < *answered + pause);
        *self.0.entry(listener).or_insert(turn.now) == turn.now
    }
}
