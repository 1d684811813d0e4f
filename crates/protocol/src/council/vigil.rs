//! Listening for any sign of life before the council is given up.
//!
//! A ledger that stands still is not enough, since an update can take minutes to cross a thin link. So the voters are
//! asked whether they have read further, by messages that do not wait for it.

use super::message::Message;
use super::turn::Turn;
use crate::change::Index;
use crate::identity::{PeerId, PeerSet};
use crate::time::{Time, is_sleep};
use std::collections::BTreeSet;
use std::time::Duration;

const ROUND: Duration = Duration::from_secs(10);
/// Enough for voters to confirm each other, and to elect a leader.
const ROUNDS: u32 = 9;

/// It counts rounds rather than time, in which the process may have stood still.
#[derive(Default)]
pub(super) struct Vigil {
    rounds: u32,
    round_ends: Time,
    had_quorum: bool,
    /// Who has answered in this round, and in how many rounds a majority of the voters has.
    heard: PeerSet,
    answered_rounds: u32,
}

impl Vigil {
    pub fn begin_again(&mut self) {
        (self.rounds, self.answered_rounds, self.heard) = (0, 0, PeerSet::default());
    }

    pub fn hear(&mut self, turn: &Turn, from: PeerId, read: Index) {
        if read > turn.ledger.index() { self.begin_again() } else { self.heard.insert(from) }
    }

    pub fn is_over(&mut self, turn: &mut Turn) -> bool {
        let gains_quorum = !std::mem::replace(&mut self.had_quorum, turn.has_quorum()) && self.had_quorum;
        if is_sleep(turn.now - self.round_ends, turn.cx.lag) {
            self.begin_again();
        } else if gains_quorum {
            // It gets its full time, but only once: it may come and go for ever without deciding anything.
            self.rounds = self.answered_rounds;
        }
        if !turn.is_due(self.round_ends) {
            return false;
        } else if self.rounds == ROUNDS {
            return true;
        }
        let heard = std::mem::take(&mut self.heard);
        let answers = turn.ledger.voters().iter().filter(|&&voter| voter == turn.me || heard.contains(voter)).count();
        self.answered_rounds += u32::from(answers >= turn.majority());
        (self.rounds, self.round_ends) = (self.rounds + 1, turn.now + ROUND);
        turn.wake(self.round_ends);
        // The voters may have changed in what this peer has not read.
        for peer in BTreeSet::from_iter(turn.other_voters().into_iter().chain(turn.cx.parent)) {
            turn.send(peer, Message::Listening);
        }
        false
    }
}
