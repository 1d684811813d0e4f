//! Finding out that no disk holds the newest cut, as when a majority of the voters have lost theirs.
//!
//! A member is **starved** if it lacks the cut and its links have long had nothing to carry. It says so to the voters.
//! Once every peer that could ever come back is in contact and says it, they all have the same, and waiting longer brings
//! nothing. The word of one that is away does not count: it may have met a holder since.
//! If some members lack folders, an idle link proves less, since a parent takes nothing of a folder that it lacks. So the voter
//! also asks each member whether it is **drained**: its parent can take all its folders, and has been sent all of them.
//! This goes by time, which is safe: if a write-off comes too soon, the text that it gave up is still reported.

use super::message::Message;
use super::turn::Turn;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::EpochKind;
use crate::time::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long its links must have been idle before a member says that it is starved.
const IDLE: Duration = Duration::from_secs(20);
const REPEAT: Duration = Duration::from_secs(10);
/// How long its word holds while it is in contact, and how long all must have been starved together.
const FRESH: Duration = Duration::from_secs(25);
const TOGETHER: Duration = Duration::from_secs(30);

/// Whether this peer is getting what it lacks of the cut.
#[derive(Clone, Copy, Default)]
enum Supply {
    /// It lacks nothing, or its links are busy.
    #[default]
    Flowing,
    /// It lacks something, and its links have had nothing to carry since then.
    Idle { since: Time },
    /// That has lasted long enough to tell the voters.
    Starved { since: Time },
}

#[derive(Default)]
pub(super) struct LostCut {
    /// The checkpoints that this peer held, and that was stable, at the last turn. If either moves, all is asked anew.
    held: Index,
    stable: Index,
    /// A new one may leave nobody else to wait for. A word from before it may be that of a member who has just gone to sea.
    epoch: u64,
    supply: Supply,
    repeat_at: Time,
    /// When each member last said that it is starved.
    starved: BTreeMap<PeerId, Time>,
    /// Since when that has been so of every member in contact.
    together_since: Option<Time>,
    ask_at: Time,
    /// When each member last said that it is drained, and since when that has been so of all that must.
    drained: BTreeMap<PeerId, Time>,
    drained_since: Option<Time>,
    undrained: Vec<PeerId>,
    /// The voters that have just asked this peer, and those that are to be told that it is drained.
    askers: BTreeSet<PeerId>,
    to_answer: BTreeSet<PeerId>,
}

impl LostCut {
    pub fn is_idle(&self) -> bool {
        !matches!(self.supply, Supply::Flowing)
    }

    pub fn is_starved(&self) -> bool {
        matches!(self.supply, Supply::Starved { .. })
    }

    pub fn note_starved(&mut self, now: Time, member: PeerId) {
        self.starved.insert(member, now);
    }

    pub fn note_asked(&mut self, voter: PeerId) {
        self.askers.insert(voter);
    }

    pub fn is_asked(&self) -> bool {
        !self.askers.is_empty()
    }

    pub fn answer(&mut self, is_drained: bool) {
        self.to_answer.extend(std::mem::take(&mut self.askers).into_iter().filter(|_| is_drained));
    }

    pub fn note_drained(&mut self, now: Time, member: PeerId) {
        self.drained.insert(member, now);
    }

    /// The members in contact that this voter has asked in vain.
    pub fn undrained(&self) -> &[PeerId] {
        &self.undrained
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        // A damaged peer goes on holding each new checkpoint while others type, and is none the better for it.
        let held = if turn.cx.remnants_cut.is_some() { self.held } else { turn.cx.held };
        let stable = turn.ledger.stable().index;
        if (self.held, self.stable) != (held, stable) {
            *self = LostCut { held, stable, ..LostCut::default() };
        }
        if std::mem::replace(&mut self.epoch, turn.ledger.epoch()) != self.epoch {
            self.starved.clear();
            self.drained.clear();
        }
        let since = match self.supply {
            Supply::Flowing => turn.now,
            Supply::Idle { since } | Supply::Starved { since } => since,
        };
        self.supply = if !turn.cx.lacks_in_vain {
            Supply::Flowing
        } else if turn.is_due(since + turn.patience(IDLE)) {
            Supply::Starved { since }
        } else {
            Supply::Idle { since }
        };
        if self.is_starved() && turn.is_due(self.repeat_at) {
            self.repeat_at = turn.now + REPEAT;
            turn.wake(self.repeat_at);
            turn.other_voters().into_iter().for_each(|voter| turn.send(voter, Message::Starved));
        }
        let is_starved = |peer| peer == turn.me || self.starved.get(&peer).is_some_and(|&said| turn.now < said + FRESH);
        // One that lacks folders can hold the checkpoint and still be of no help.
        let is_partial = |peer| turn.ledger.roster().get(peer).is_some_and(|it| !it.holds_all());
        let together = self.is_starved()
            && turn.cx.can_stand_for_the_cut
            && turn.cx.contact.iter().all(|it| is_starved(it) || is_partial(it));
        self.together_since = together.then(|| self.together_since.unwrap_or(turn.now));
        self.advance_draining(turn);
    }

    fn advance_draining(&mut self, turn: &mut Turn) {
        for voter in std::mem::take(&mut self.to_answer) {
            if voter == turn.me { self.note_drained(turn.now, voter) } else { turn.send(voter, Message::Drained) }
        }
        let members = || turn.ledger.roster().iter().filter(|it| it.is_member());
        let must_ask = self.together_since.is_some() && members().any(|it| !it.holds_all());
        let present = || members().map(|it| it.id).filter(|&it| it == turn.me || turn.cx.contact.contains(it));
        let mut asked = if must_ask { present().collect() } else { Vec::new() };
        if must_ask && turn.is_due(self.ask_at) {
            self.ask_at = turn.now + REPEAT;
            turn.wake(self.ask_at);
            for &member in &asked {
                if member == turn.me { self.note_asked(member) } else { turn.send(member, Message::AskIfDrained) }
            }
        }
        asked.retain(|member| self.drained.get(member).is_none_or(|&said| turn.now >= said + FRESH));
        let all_are = self.together_since.is_some() && asked.is_empty();
        (self.drained_since, self.undrained) = (all_are.then(|| self.drained_since.unwrap_or(turn.now)), asked);
    }

    /// Whether no member in contact has any more of the cut than this voter.
    pub fn is_lost_here(&self, turn: &Turn) -> bool {
        self.together_since.is_some_and(|since| turn.now - since >= turn.patience(TOGETHER))
    }

    /// Whether that is so of everyone who may yet come, but for the voters that an operator has since given up.
    pub fn is_lost_everywhere(&self, turn: &Turn) -> bool {
        if !self.is_lost_here(turn) || self.drained_since.is_none_or(|it| turn.now - it < turn.patience(TOGETHER)) {
            return false;
        }
        let since_held = turn.ledger.history().iter().rev().take_while(|epoch| epoch.index > self.held);
        let given_up = Vec::from_iter(since_held.filter(|it| it.event == EpochKind::Restored).flat_map(|it| &it.peers));
        // Whole folders are given up only when an operator says so.
        let holds_all = turn.ledger.roster().get(turn.me).is_some_and(|me| me.holds_all());
        let mut awaited = turn.ledger.roster().iter().filter(|peer| !peer.standing.is_final() && peer.id != turn.me);
        awaited.all(|peer| turn.cx.contact.contains(peer.id) || holds_all && given_up.contains(&&peer.id))
    }
}
