//! Speaking to the leader for peers that have answered by parcel, and so cannot reach it themselves.
//!
//! Their motions are signed, so they are only passed on. Their presence is this peer's word. It says that they are catching up
//! whenever the policy has warned them, for a while after each parcel. So such a site is removed only after a longer silence.

use super::answers;
use super::message::Message;
use super::turn::Turn;
use crate::identity::PeerId;
use crate::ledger::{Age, MotionBatch};
use crate::store::encode;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// A parcel excuses silence for this many times the policy's limit. The limit itself comes on top.
const EXCUSED_LIMITS: u32 = 3;
const REPEAT: Duration = Duration::from_secs(8);
/// A batch that a leader has not decided by then comes again in the next parcel.
const MOST_SENDINGS: u32 = 8;

#[derive(Default)]
pub(super) struct Proxies {
    /// Each with how often it has been sent, and when it is next.
    batches: BTreeMap<PeerId, (MotionBatch, u32, Time)>,
    /// When each peer was last known to be running.
    present: BTreeMap<PeerId, Age>,
    answer_at: Time,
}

impl Proxies {
    pub fn add_batch(&mut self, batch: MotionBatch) {
        if self.batches.get(&batch.from).is_none_or(|(held, ..)| held.read <= batch.read) {
            self.batches.insert(batch.from, (batch, 0, Time::default()));
        }
    }

    pub fn note_present(&mut self, peer: PeerId, at: Age) {
        let last = self.present.entry(peer).or_default();
        *last = at.max(*last);
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        if self.batches.is_empty() && self.present.is_empty() {
            return;
        }
        let Some(leader) = turn.ledger.leader().filter(|&leader| turn.reaches(leader)) else { return };
        self.batches.retain(|&from, (it, sent, _)| *sent < MOST_SENDINGS && turn.ledger.would_hear(from, it.read));
        for (batch, sent, due) in self.batches.values_mut() {
            if turn.is_due(*due) {
                (*sent, *due) =
                    (*sent + 1, turn.now + (REPEAT + turn.time_to_cross(encode(batch).len())) * (1 << *sent));
                turn.wake(*due);
                turn.send(leader, Message::CarriedBatch(batch.clone()));
            }
        }
        self.answer(turn, leader);
    }

    fn answer(&mut self, turn: &mut Turn, leader: PeerId) {
        let (policy, silence) = (turn.ledger.policy(), turn.ledger.silence());
        let Some(excused) = policy.remove_after.map(|limit| limit.saturating_mul(EXCUSED_LIMITS)) else { return };
        // The last answer that the leader records may be this much older than the last that it gets.
        let excused = excused.saturating_add(answers::pause(policy));
        let pause = answers::proxy_pause(policy);
        let warned =
            self.present.iter().filter(|&(&peer, &at)| turn.age.since(at) < excused && silence.awaits_answer(peer));
        let mut warned = Vec::from_iter(warned.map(|(&peer, _)| peer));
        if warned.is_empty() {
            return;
        }
        warned.retain(|&peer| answers::needs_proxy(turn, peer));
        if warned.is_empty() {
            turn.wake(turn.now + pause);
        } else if turn.is_due(self.answer_at) {
            self.answer_at = turn.now + pause.min(answers::REPEAT);
            turn.wake(self.answer_at);
            turn.send(leader, Message::AnswerFor(warned));
        }
    }
}
