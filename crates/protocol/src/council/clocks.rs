//! The date that a leader gives its entries.
//!
//! An entry that is dated past a ticket's expiry ends that ticket for good, so one wrong clock must not be enough. While its
//! own clock would end a ticket, the leader asks the other voters the time, and dates nothing later than a second clock shows.

use super::message::Message;
use super::turn::Turn;
use crate::identity::PeerId;
use crate::time::{Time, Wall};
use std::collections::BTreeMap;
use std::time::Duration;

/// For the voters to answer, before they are asked again.
const HEARING: Duration = Duration::from_secs(8);
/// While the clocks disagree.
const REPEAT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Clocks {
    asked_at: Option<Time>,
    readings: BTreeMap<PeerId, Wall>,
    has_heard: bool,
}

impl Clocks {
    /// Returns whether motions must wait for the answers, since one of them may use a ticket that has expired.
    pub fn ask(&mut self, turn: &mut Turn) -> bool {
        if !would_end_a_ticket(turn) {
            *self = Clocks::default();
            return false;
        }
        let voters = Vec::from_iter(turn.other_voters().into_iter().filter(|&voter| turn.reaches(voter)));
        let pause = if self.has_heard { REPEAT } else { turn.patience(HEARING) };
        let is_due = self.asked_at.is_none_or(|at| turn.is_due(at + pause));
        self.has_heard |=
            !self.readings.is_empty() && (is_due || voters.iter().all(|it| self.readings.contains_key(it)));
        if is_due {
            self.asked_at = Some(turn.now);
            turn.wake(turn.now + pause);
            voters.into_iter().for_each(|voter| turn.send(voter, Message::AskTheTime));
        }
        !self.has_heard
    }

    pub fn hear(&mut self, voter: PeerId, wall: Wall) {
        self.readings.insert(voter, wall);
    }

    pub fn date(&self, turn: &Turn) -> Wall {
        let seconded = || self.readings.values().copied().fold(turn.ledger.wall(), Wall::max);
        if would_end_a_ticket(turn) { turn.cx.wall.min(seconded()) } else { turn.cx.wall }
    }
}

/// The only voter has nobody to ask.
fn would_end_a_ticket(turn: &Turn) -> bool {
    turn.ledger.voters().len() > 1 && turn.ledger.has_expired_ticket(turn.cx.wall, turn.ledger.age())
}
