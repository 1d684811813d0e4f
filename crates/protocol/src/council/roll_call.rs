//! Asking every member in contact what it has, so that an old disk need not give up waiting by the clock.
//!
//! Such a disk has forgotten what it showed, so any backlog in the fleet may have that. A large fleet always has one. But each
//! member has only so much when it is first asked, and once all of that has come here, no backlog has anything from before.

use super::message::{Message, Testimony};
use super::turn::Turn;
use crate::identity::{PeerId, PeerSet};
use crate::ledger::Checkpoint;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// So many members are asked at a time, and that often.
const ROUND: usize = 64;
const ROUND_GAP: Duration = Duration::from_secs(2);
const FIRST_REPEAT: Duration = Duration::from_secs(15);
const LAST_REPEAT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct RollCall {
    /// Those of whose first answer nothing is missing here.
    done: PeerSet,
    calls: BTreeMap<PeerId, Call>,
    next_round: Time,
}

struct Call {
    since: Time,
    repeat_at: Time,
    awaited: Option<Testimony>,
}

impl RollCall {
    pub fn is_done_with(&self, member: PeerId) -> bool {
        self.done.contains(member)
    }

    /// A later answer adds nothing. It only drops the edits that have died since the first, and so will never come.
    pub fn hear(&mut self, member: PeerId, answer: &Testimony, newest: &Checkpoint) {
        let Some(call) = self.calls.get_mut(&member) else { return };
        let awaited = call.awaited.get_or_insert_with(|| answer.clone());
        if answer.checkpoint <= newest.index {
            let gone = awaited.beyond.without(&answer.beyond).without(&newest.cut);
            awaited.beyond = awaited.beyond.without(&gone);
        }
    }

    /// This peer has all edits of `shown`.
    pub fn advance(&mut self, turn: &mut Turn, nonce: u32, shown: &Checkpoint) {
        if !turn.is_due(self.next_round) {
            return;
        }
        let (now, have) = (turn.now, turn.cx.have);
        let has = |it: &Testimony| it.checkpoint <= shown.index && shown.cut.includes(&it.beyond.without(have));
        let answered = self.calls.extract_if(.., |_, call| call.awaited.as_ref().is_some_and(has));
        answered.for_each(|(member, _)| self.done.insert(member));

        let open = Vec::from_iter(turn.cx.contact.iter().filter(|&it| it != turn.me && !self.done.contains(it)));
        let mut asked = 0;
        for &member in &open {
            let call = self.calls.entry(member).or_insert(Call { since: now, repeat_at: now, awaited: None });
            if asked < ROUND && now >= call.repeat_at {
                call.repeat_at = now + ((now - call.since) / 2).clamp(FIRST_REPEAT, LAST_REPEAT);
                turn.send(member, Message::AskForTestimony(nonce));
                asked += 1;
            }
        }
        if !open.is_empty() {
            self.next_round = now + ROUND_GAP;
            turn.wake(self.next_round);
        }
    }
}
