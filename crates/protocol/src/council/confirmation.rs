//! Rule `voter-confirms`: how a voter that may have forgotten anything becomes safe to count again.
//!
//! Nobody tells a voter that its disk is old, so after every start it assumes so. It asks the others twice.
//!
//! 1. *Which terms may have begun?* It takes a later one, the **fence**, so it cannot vote twice in any term.
//! 2. *Move to the fence, and say where your log ends.* From then on nothing that it once acknowledged can help to
//!    commit an entry, and whatever did commit is at or below the highest answer, the **floor**.
//!
//! It then takes part, but helps to elect nobody whose log ends below the floor, itself included: just as if it still
//! held all that it ever acknowledged. Both rounds need answers that overlap every majority which included it.
//!
//! Michael, Ports, Sharma and Szekeres set out the problem in "Recovering Shared Objects Without Stable Storage" (DISC 2017).

use super::fences::Fences;
use super::log::RaftLog;
use super::lost_cut::LostCut;
use super::message::{ConfirmReply, ConfirmRequest, Memory, Message};
use super::turn::Turn;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Ledger, Position};
use crate::time::Time;
use crate::wait::{Cause, Reason};
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long to hold out for the last voters, when some of those that answered have just restarted too.
const PATIENCE: Duration = Duration::from_secs(60);
/// A fence is a random step of less than this further on, so that two lives of one disk never share a term.
pub(super) const FENCE_LEAP: u64 = 1 << 24;
const FIRST_REPEAT: Duration = Duration::from_secs(3);
const LAST_REPEAT: Duration = Duration::from_secs(60);

pub(super) struct Confirmation {
    ask: ConfirmRequest,
    voters: Index,
    began: Time,
    /// Since when it has had enough answers, if the doubtful ones are counted.
    hopeful_since: Option<Time>,
    answers: BTreeMap<PeerId, ConfirmReply>,
    asked: BTreeMap<PeerId, Time>,
}

impl Confirmation {
    pub fn begin(turn: &mut Turn) -> Confirmation {
        Confirmation {
            ask: ConfirmRequest { nonce: turn.rng.random(), fence: None },
            voters: turn.ledger.voters_index(),
            began: turn.now,
            hopeful_since: None,
            answers: BTreeMap::new(),
            asked: BTreeMap::new(),
        }
    }

    pub fn question(&self) -> ConfirmRequest {
        self.ask
    }

    pub fn receive(&mut self, from: PeerId, answer: ConfirmReply) {
        // A respondent that knows of a later council cannot vouch for this one. The ledger will bring the news.
        let is_sane = answer.term < Position::LIMIT - 1 && answer.last.is_sane();
        if answer.ask == self.ask && answer.voters <= self.voters && is_sane {
            self.answers.insert(from, answer);
        }
    }

    /// The fence and the floor, once both rounds are done.
    pub fn advance(&mut self, turn: &mut Turn, log: &RaftLog, lost_cut: &LostCut) -> Result<(u64, Position), Reason> {
        if self.voters != turn.ledger.voters_index() {
            *self = Confirmation::begin(turn);
        }
        loop {
            let respondents = self.respondents(turn, log);
            let has_enough = match turn.other_voters().is_empty() {
                true => self.has_enough_alone(turn, log, &respondents, lost_cut),
                false if self.is_majority(turn, log, Memory::Blank) => {
                    self.has_enough_witnesses(turn, log, &respondents)
                }
                false => self.has_enough(turn, &respondents),
            };
            has_enough.inspect_err(|_| self.repeat(turn, &respondents))?;
            self.answers.retain(|from, _| respondents.contains(from));
            let answers = std::mem::take(&mut self.answers).into_values();
            if let Some(fence) = self.ask.fence {
                return Ok((fence, answers.map(|answer| answer.last).max().unwrap_or_default()));
            }
            let highest = answers.map(|answer| answer.term).fold(log.term.max(log.highest_pre_vote), u64::max);
            self.ask.fence = Some(highest + turn.rng.random_range(1..FENCE_LEAP));
            self.asked.clear();
        }
    }

    /// Whether a whole majority of the voters remembers no more than this.
    fn is_majority(&self, turn: &Turn, log: &RaftLog, memory: Memory) -> bool {
        let others = turn.other_voters().into_iter().filter_map(|voter| Some(self.answers.get(&voter)?.memory));
        others.chain([memory_of(turn, log)]).filter(|&theirs| theirs <= memory).count() >= turn.majority()
    }

    /// The other voters. But if a whole majority may have forgotten, only the other peers' ledgers remember what it
    /// decided, and a peer that it takes for removed may have come back.
    fn respondents(&self, turn: &Turn, log: &RaftLog) -> Vec<PeerId> {
        let others = turn.other_voters();
        if !others.is_empty() && !self.is_majority(turn, log, Memory::Blank) {
            return others;
        }
        let peers = turn.ledger.roster().iter().filter(|peer| !peer.standing.is_final());
        peers.map(|peer| peer.id).filter(|&peer| peer != turn.me).collect()
    }

    /// For a majority that may have forgotten. If it knows that it has, removed peers count too. They cannot answer, and
    /// must bring a ledger in which they are back. A copy's contacts may also lack those who joined later, so
    /// among copies no number of answers will do. Only an operator can know that nobody is missing.
    fn has_enough_witnesses(&self, turn: &mut Turn, log: &RaftLog, respondents: &[PeerId]) -> Result<(), Reason> {
        turn.knows_every_contact()?;
        let roster = turn.ledger.roster();
        let silent = respondents.iter().copied().filter(|respondent| !self.answers.contains_key(respondent));
        let (members, removed): (Vec<_>, Vec<_>) = silent.partition(|&peer| roster.is_member(peer));
        let may_lack_more = !removed.is_empty() || turn.is_copy || self.answers.values().any(|answer| answer.is_copy);
        let is_lost = self.is_majority(turn, log, Memory::Lost);
        if !members.is_empty() {
            Err(Cause::CopiedDisks.about_peers(roster, members))
        } else if may_lack_more && is_lost {
            Err(Cause::CopiedCouncil.into())
        } else {
            Ok(())
        }
    }

    fn has_enough(&mut self, turn: &mut Turn, respondents: &[PeerId]) -> Result<(), Reason> {
        let others = turn.other_voters();
        if respondents.iter().all(|respondent| self.answers.contains_key(respondent)) {
            return Ok(());
        }
        let answers = others.iter().filter_map(|voter| self.answers.get(voter));
        let at_least = |memory| answers.clone().filter(|answer| answer.memory >= memory).count();
        // A majority that included this voter left out at most `others - (majority - 1)` of the others.
        let overlap = others.len() + 2 - turn.majority();
        let overlaps =
            at_least(Memory::Sure) >= overlap || (at_least(Memory::Doubtful) >= overlap && self.has_waited(turn));
        if overlaps { Ok(()) } else { Err(self.unanswered(turn, respondents)) }
    }

    /// A council of one has no majority to overlap, so anyone may have read what its disk lacks. Every member must
    /// answer, unless an operator has just given them up. Removed peers cannot, and only get time to bring a newer
    /// ledger. That will do for the disk that it last decided on. An empty one needs every answer, and for a copy even
    /// that is too little: the configuration may be a copy too, and lack those who joined later.
    fn has_enough_alone(
        &mut self,
        turn: &mut Turn,
        log: &RaftLog,
        respondents: &[PeerId],
        lost_cut: &LostCut,
    ) -> Result<(), Reason> {
        // It could otherwise agree to remove the last member that has the documents.
        let lacks_the_cut = log.storage_id.is_none()
            && !turn.cx.have.includes(&turn.ledger.newest().cut)
            && !lost_cut.is_lost_everywhere(turn);
        if lacks_the_cut {
            turn.wake(turn.now + FIRST_REPEAT);
        }
        let (ledger, roster) = (&turn.ledger, turn.ledger.roster());
        let is_hopeless = match log.storage_id {
            Some(storage_id) => storage_id != turn.storage_id,
            // No neighbour's copy can mend a document that is ahead, until there is a later checkpoint.
            None => turn.cx.is_ahead_of_ledger || respondents.iter().any(|&respondent| !roster.is_member(respondent)),
        };
        let is_restored = ledger.voters_index() == ledger.restored() && log.storage_id.is_some();
        let silent: Vec<_> = respondents.iter().filter(|respondent| !self.answers.contains_key(respondent)).collect();
        let may_go_without = is_restored || !silent.iter().any(|&&peer| roster.is_member(peer));
        if is_hopeless {
            return Err(Cause::CopiedDisk.into());
        } else if lacks_the_cut {
            return Err(Cause::LacksCut.into());
        }
        turn.knows_every_contact()?;
        let has_all = silent.is_empty() || (may_go_without && self.has_waited(turn));
        if has_all { Ok(()) } else { Err(self.unanswered(turn, respondents)) }
    }

    fn unanswered(&self, turn: &Turn, respondents: &[PeerId]) -> Reason {
        let silent = respondents.iter().copied().filter(|respondent| !self.answers.contains_key(respondent));
        // Removed peers only get a minute, so bringing them into contact ends no wait for a member.
        let is_member = |peer: &PeerId| turn.ledger.roster().is_member(*peer);
        let awaits_members = silent.clone().any(|peer| is_member(&peer));
        let silent = silent.filter(|peer| is_member(peer) || !awaits_members);
        Cause::Unconfirmed.about_peers(turn.ledger.roster(), silent)
    }

    fn has_waited(&mut self, turn: &mut Turn) -> bool {
        let out_of_patience = turn.is_due(*self.hopeful_since.get_or_insert(turn.now) + PATIENCE);
        if out_of_patience {
            turn.counts.bump("voter-confirmed-on-patience");
        }
        out_of_patience
    }

    fn repeat(&mut self, turn: &mut Turn, respondents: &[PeerId]) {
        let interval = ((turn.now - self.began) / 8).clamp(FIRST_REPEAT, LAST_REPEAT);
        for &respondent in respondents {
            let may_improve =
                |answer: &ConfirmReply| answer.memory < Memory::Sure && turn.ledger.voters().contains(&respondent);
            if !turn.reaches(respondent) || !self.answers.get(&respondent).is_none_or(may_improve) {
                self.asked.remove(&respondent);
            } else if self.asked.get(&respondent).is_none_or(|&again| turn.is_due(again)) {
                self.asked.insert(respondent, turn.now + interval);
                turn.wake(turn.now + interval);
                turn.send(respondent, Message::ConfirmRequest(self.ask));
            }
        }
    }
}

/// Of a voter that is not confirmed, or is below its floor.
pub(super) fn memory_of(turn: &Turn, log: &RaftLog) -> Memory {
    match log.storage_id {
        Some(storage_id) if storage_id == turn.storage_id => Memory::Doubtful,
        None if !log.was_emptied && !turn.is_copy => Memory::Blank,
        _ => Memory::Lost,
    }
}

pub(super) fn answer_as_non_voter(turn: &mut Turn, from: PeerId, ask: ConfirmRequest) {
    turn.send(from, Message::ConfirmReply(non_voters_answer(turn.ledger, turn.is_copy, ask), Fences::default()));
}

pub(super) fn non_voters_answer(ledger: &Ledger, is_copy: bool, ask: ConfirmRequest) -> ConfirmReply {
    let (last, voters) = (ledger.position(), ledger.voters_index());
    ConfirmReply { ask, term: last.term, last, voters, memory: Memory::Blank, is_copy }
}
