//! Which voters in contact may stand for the cut, in the eyes of an old disk that has no seat.
//!
//! Half of the voters hold every cut between them, but only if their own disks have not been put back. Contact does not
//! show that, so each is asked.

use super::message::Message;
use super::turn::Turn;
use crate::identity::PeerId;
use crate::time::Time;
use std::collections::BTreeSet;
use std::time::Duration;

const FIRST_REPEAT: Duration = Duration::from_secs(2);
const LAST_REPEAT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SoundVoters {
    /// What the last turn saw.
    pub may_be_old: bool,
    /// Those that have said so, and have been in contact since.
    sound: BTreeSet<PeerId>,
    /// Those that have yet to.
    asked: Vec<PeerId>,
    asked_since: Time,
    repeat_at: Time,
}

impl SoundVoters {
    pub fn len(&self) -> usize {
        self.sound.len()
    }

    pub fn note(&mut self, voter: PeerId) {
        self.sound.insert(voter);
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        self.may_be_old = turn.cx.may_be_old;
        let is_needed = self.may_be_old && !turn.ledger.voters().contains(&turn.me);
        let mut voters = if is_needed { turn.other_voters() } else { Vec::new() };
        voters.retain(|&voter| turn.reaches(voter));
        self.sound.retain(|voter| voters.contains(voter));
        voters.retain(|voter| !self.sound.contains(voter));
        if voters.iter().any(|voter| !self.asked.contains(voter)) {
            (self.asked_since, self.repeat_at) = (turn.now, turn.now);
        }
        self.asked = voters;
        if !self.asked.is_empty() && turn.is_due(self.repeat_at) {
            self.repeat_at = turn.now + ((turn.now - self.asked_since) / 8).clamp(FIRST_REPEAT, LAST_REPEAT);
            turn.wake(self.repeat_at);
            self.asked.iter().for_each(|&voter| turn.send(voter, Message::AskIfSound));
        }
    }
}
