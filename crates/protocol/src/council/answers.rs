//! Keeping the policy from removing a member that is catching up.
//!
//! It can acknowledge nothing until all has crossed, which may take longer than the policy allows. So once it is warned, it
//! tells the leader whenever something is on its way, to it or from it. The ledger records that, and counts its silence from there.

use super::message::Message;
use super::turn::Turn;
use crate::identity::PeerId;
use crate::ledger::Policy;
use crate::time::Time;
use std::time::Duration;

/// It says so at least this often, since a message may be lost and a contact may be short.
pub(super) const REPEAT: Duration = Duration::from_secs(30);

/// The leader keeps an answer to itself for no longer than this.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The time between two records, each of which has all who have answered. Every record crosses the very links that they
/// are waiting for, ahead of their documents.
pub(super) fn pause(policy: Policy) -> Duration {
    policy.remove_after.map_or(LONGEST_PAUSE, |limit| LONGEST_PAUSE.min(limit / 2))
}

/// How long a record settles the matter for a member that [another answers for](super::proxies).
pub(super) fn proxy_pause(policy: Policy) -> Duration {
    (pause(policy) / 2).max(Duration::from_secs(1))
}

/// Whether the ledger has no record that recent for this member.
pub(super) fn needs_proxy(turn: &Turn, peer: PeerId) -> bool {
    turn.ledger.silence().last_answer(peer).is_none_or(|at| turn.age.since(at) >= proxy_pause(turn.ledger.policy()))
}

/// A member's side of that.
#[derive(Default)]
pub(super) struct Answers {
    /// What the last turn saw.
    pub is_catching_up: bool,
    repeat_at: Time,
}

impl Answers {
    pub fn advance(&mut self, turn: &mut Turn) {
        self.is_catching_up = turn.cx.is_catching_up;
        let is_warned = self.is_catching_up && turn.ledger.silence().awaits_answer(turn.me);
        let Some(leader) = turn.ledger.leader().filter(|&leader| is_warned && turn.reaches(leader)) else { return };
        if turn.is_due(self.repeat_at) {
            self.repeat_at = turn.now + (pause(turn.ledger.policy()) / 2).clamp(Duration::from_secs(1), REPEAT);
            turn.wake(self.repeat_at);
            turn.send(leader, Message::CatchingUp);
        }
    }
}
