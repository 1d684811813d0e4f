//! One voter. After each start it is confirmed by the others, then follows, and at times leads.
//!
//! It votes in nothing until `confirmation` is done, and its Raft log is saved in the turn in which it changes, before
//! any message leaves.

use super::checkpoints::Checkpoints;
use super::confirmation::{Confirmation, FENCE_LEAP, memory_of};
use super::consensus::Consensus;
use super::election::Election;
use super::fences::Fences;
use super::leader::Leader;
use super::log::RaftLog;
use super::lost_cut::LostCut;
use super::message::{ConfirmReply, ConfirmRequest, Memory, Message, Poll, RaftBody, RaftMessage};
use super::presence::Presence;
use super::quorum_probe::Listeners;
use super::seconding;
use super::slots::LOG_SLOT;
use super::turn::Turn;
use super::waiting::Waiting;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Evidence, Ledger, Position, Record};
use crate::store::Store;
use crate::wait::{Cause, Reason, Remedy};
use driftline_rules::Rule;

/// The most that one message moves a voter's term, so that none can take it to the last. That is over a hundred starts' worth.
const LONGEST_STRIDE: u64 = 64 * FENCE_LEAP;

/// A floor can come from an entry that was never committed, on a voter that is now gone. After this many elections
/// without a candidate that reaches it, a voter that is still below its floor asks for a new one. That deposes a leader
/// whose entries are merely slow to cross, so it waits twice as long the next time.
const ELECTIONS_BELOW_FLOOR: u32 = 4;

pub(super) struct Voter {
    consensus: Consensus,
    /// What is on disk.
    saved: Option<RaftLog>,
    /// Until this is done, the voter only answers others who are confirming.
    confirmation: Option<Confirmation>,
    /// Why that is not done.
    obstacle: Option<Reason>,
    /// It found a log on its disk, so the contacts in its configuration came from a roster. If its roster lacks any of
    /// them, the disk is old, and it waits for a newer ledger.
    has_sat_before: bool,
    /// With which it was last confirmed.
    fence: u64,
    floor: Position,
    /// How many elections it has sat out since it last heard from a candidate that reaches the floor.
    sat_out: u32,
    may_sit_out: u32,
    election: Election,
    leader: Option<Leader>,
    /// The leader's poll, until this voter has read enough to answer it.
    poll: Option<(PeerId, Poll)>,
    /// The same for a checkpoint that it is asked to second.
    to_second: Option<(PeerId, Box<(Record, Evidence)>)>,
    presence: Presence,
    listeners: Listeners,
    waiting: Waiting,
    /// The ledger's position at the last turn.
    seen: Position,
}

impl Voter {
    pub fn install(store: &mut Store, ledger: &Ledger, storage_id: u64) {
        store.save(LOG_SLOT, &RaftLog::new(ledger, Some(storage_id)));
    }

    /// The first voter of a restored council. It has no past to forget, and needs no confirming.
    pub fn restore(turn: &mut Turn) -> Voter {
        Voter::new(turn, RaftLog::new(turn.ledger, Some(turn.storage_id)))
    }

    fn new(turn: &mut Turn, log: RaftLog) -> Voter {
        Voter {
            waiting: Waiting::open(turn.cx.store),
            consensus: Consensus::new(turn.me, log),
            saved: None,
            confirmation: None,
            obstacle: None,
            has_sat_before: false,
            fence: 0,
            floor: Position::default(),
            sat_out: 0,
            may_sit_out: ELECTIONS_BELOW_FLOOR,
            election: Election::default(),
            leader: None,
            poll: None,
            to_second: None,
            presence: Presence::new(turn),
            listeners: Listeners::default(),
            seen: Position::default(),
        }
    }

    /// Makes this peer a voter, keeps that up to date, or ends it, as the ledger says.
    pub fn follow_ledger(voter: &mut Option<Box<Voter>>, turn: &mut Turn) {
        let is_voter = turn.ledger.voters().contains(&turn.me);
        if voter.take_if(|voter| !is_voter || voter.consensus.log().restored != turn.ledger.restored()).is_some() {
            turn.cx.store.delete(LOG_SLOT);
            if !is_voter {
                Waiting::open(turn.cx.store).clear(turn.cx.store);
            }
            turn.counts.bump("voter-unseated");
        }
        if is_voter {
            let voter = voter.get_or_insert_with(|| {
                let mut log = RaftLog::load(turn.cx.store, turn.ledger, turn.storage_id);
                log.was_emptied |= turn.is_first_ledger || turn.has_forgotten();
                let confirmation = Rule::VoterConfirms.holds().then(|| Confirmation::begin(turn));
                Box::new(Voter { confirmation, has_sat_before: log.storage_id.is_some(), ..Voter::new(turn, log) })
            });
            voter.read_ledger(turn);
        }
    }

    /// The only voter asks nobody, so only a term of its own tells what it decides from what another life has.
    pub fn leave_term_if_alone(&mut self, seed: u64) {
        if self.consensus.log().voters().len() == 1 && self.leader.take().is_some() {
            self.consensus.rewrite(|log| log.enter(log.term + 1 + seed % FENCE_LEAP));
            self.election = Election::default();
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmation.is_none()
    }

    /// What it is asking the others, until it is confirmed.
    pub fn question(&self) -> Option<super::message::ConfirmRequest> {
        self.confirmation.as_ref().map(Confirmation::question)
    }

    pub fn needs_restoring(&self) -> bool {
        self.obstacle().is_some_and(|reason| reason.cause.remedy() == Remedy::RestoreCouncil)
    }

    pub fn obstacle(&self) -> Option<&Reason> {
        self.obstacle.as_ref()
    }

    pub fn leader(&self) -> Option<PeerId> {
        self.election.leader(self.consensus.log().term)
    }

    /// Where rows go, if this voter leads.
    pub fn checkpoints(&mut self) -> Option<&mut Checkpoints> {
        self.leader.as_mut().map(|leader| &mut leader.checkpoints)
    }

    pub fn handle(&mut self, turn: &mut Turn, from: PeerId, message: Message) {
        let term = self.consensus.log().term;
        let is_out_of_reach = message.term() > Some(term + LONGEST_STRIDE);
        let has_a_seat = self.consensus.log().seats(from) || !Rule::OnlyVotersSpeak.holds();
        if !has_a_seat && (is_out_of_reach || !message.needs_no_seat()) {
            // If it has been given one, the ledger will bring the news.
            return turn.counts.bump("message from no voter");
        } else if is_out_of_reach {
            // An honest sender says it again.
            self.consensus.rewrite(|log| log.enter(term + LONGEST_STRIDE));
            self.note_role(turn);
            return turn.counts.bump("term out of reach");
        }
        match &message {
            Message::Raft(.., fences) | Message::ConfirmReply(_, fences) => self.note_fences(turn, fences),
            Message::Superseded(fence) => self.note_fences(turn, &Fences::one(turn.me, *fence)),
            _ => {}
        }
        let (term, senders_fence) = (self.consensus.log().term, self.consensus.log().fences.of(from));
        match (message, &mut self.confirmation, &mut self.leader) {
            (Message::ConfirmRequest(ask), ..) => self.answer_confirmation(turn, from, ask),
            (Message::Uptime(uptime), ..) => self.presence.note_uptime(turn.now, from, uptime),
            (Message::FetchWaiting { above }, ..) => self.waiting.answer(turn, from, above),
            (Message::WaitingCut { above, kept }, ..) => self.waiting.receive(turn, from, above, kept),
            (Message::ConfirmReply(answer, _), Some(confirmation), _) => confirmation.receive(from, answer),
            (Message::Nudge { .. }, _, None) => {
                self.election.expect_work(turn.now);
                turn.send(from, Message::NotLeading);
            }
            (_, Some(_), _) => {}
            (Message::Raft(.., fences), ..) if fences.of(from) < senders_fence => {
                turn.send(from, Message::Superseded(senders_fence))
            }
            (Message::Raft(packet, instance, _), ..) => {
                self.presence.note_folder(from, instance);
                self.step(turn, from, packet)
            }
            (Message::Poll(poll), ..) => self.poll = Some((from, poll)),
            (Message::AskToSecond(checkpoint), ..) => self.to_second = Some((from, checkpoint)),
            (Message::Seconded(by), _, Some(Leader { seconding: Some(seconding), .. })) => seconding.hear(turn, by),
            (Message::Leading { term: theirs }, ..) if theirs == term as u8 => {
                self.election.hear_from(turn.now, from, term)
            }
            (Message::NotLeading, ..) => self.election.forget(from),
            (Message::Nudge { holds_uncut }, _, Some(leader)) => {
                if holds_uncut {
                    leader.checkpoints.expect_news(turn.now);
                }
                turn.send(from, Message::Leading { term: term as u8 });
            }
            (Message::MotionBatch(batch), _, Some(leader)) if batch.from == from => leader.hold(turn, batch),
            (Message::CatchingUp, _, Some(leader)) => _ = leader.catching_up.insert(from),
            (Message::CarriedBatch(batch), _, Some(leader)) => leader.hold(turn, batch),
            (Message::AnswerFor(peers), _, Some(leader)) => leader.answered_for.extend(peers),
            (Message::Vote(vote), _, Some(leader)) => {
                self.consensus.witnesses.note_read(from, vote.read);
                leader.checkpoints.count(turn, from, vote)
            }
            (Message::MotionBatch(_) | Message::CarriedBatch(_), ..) => self.election.expect_work(turn.now),
            _ => {}
        }
    }

    /// An idle council looks like a dead one, so it decides something for an operator who has read all that it has.
    /// Returns whether to answer, even with no news.
    pub fn hear_listener(&mut self, turn: &Turn, from: PeerId, read: Index) -> bool {
        if read == turn.ledger.index() && turn.ledger.roster().get(from).is_some_and(|it| it.is_operator()) {
            self.election.expect_work(turn.now);
            self.leader.iter_mut().for_each(|leader| leader.doubted_at = Some(read));
        }
        !self.is_confirmed() || !turn.has_quorum() || self.listeners.may_answer(turn, from)
    }

    pub fn advance(&mut self, turn: &mut Turn, lost_cut: &LostCut) {
        self.presence.update(turn);
        self.obstacle = self.confirm(turn, lost_cut).err();
        if self.is_confirmed() {
            if !self.consensus.is_leader() && self.election.advance(turn, &self.presence, self.consensus.log().term) {
                self.campaign(turn);
            }
            if let Some(leader) = &mut self.leader {
                leader.advance(turn, &mut self.consensus, &self.presence, &self.waiting, lost_cut);
            }
            self.poll.take_if(|(leader, poll)| poll.answer(turn, *leader));
            self.to_second.take_if(|(leader, checkpoint)| seconding::answer(turn, *leader, checkpoint));
            // It may just have given up its floor.
            if self.is_confirmed() && self.consensus.log().last() >= self.floor {
                self.consensus.mark_caught_up(turn.storage_id);
                self.may_sit_out = ELECTIONS_BELOW_FLOOR;
            }
        }
        self.waiting.fetch(turn, self.leader());
        if self.saved.as_ref() != Some(self.consensus.log()) {
            turn.cx.store.save(LOG_SLOT, self.saved.insert(self.consensus.log().clone()));
        }
    }

    pub fn check_invariants(&self, ledger: &Ledger) {
        let log = self.consensus.log();
        log.check_invariants();
        assert!(self.saved.as_ref() == Some(log), "the log is saved before the turn ends");
        assert_eq!(self.leader.is_some(), self.consensus.is_leader(), "a voter leads when Raft says so");
        assert!(self.is_confirmed() || self.leader.is_none(), "a voter leads only once it is confirmed");
        // An update from a neighbour reaches the voter in the next turn.
        if self.seen == ledger.position() {
            assert_eq!((log.base(), log.voters()), (ledger.position(), ledger.voters()), "the log follows the ledger");
            self.waiting.check_invariants(ledger);
        }
    }

    fn read_ledger(&mut self, turn: &mut Turn) {
        let position = turn.ledger.position();
        if std::mem::replace(&mut self.seen, position) == position {
            return;
        }
        // A neighbour has brought entries that this voter decided alone and its log lacks. So its disk has gone back,
        // and is worth no more than an empty one: it may have decided still more, which only a removed peer has read.
        let is_own = turn.ledger.voters() == [turn.me] && turn.ledger.leader() == Some(turn.me);
        let log = self.consensus.log();
        if is_own && position > log.last() && !log.is_foreign(turn.storage_id) {
            self.consensus.rewrite(|log| log.storage_id = None);
        }
        self.consensus.follow(turn.ledger);
        self.note_role(turn);
        self.waiting.follow(turn);
        if let Some(leader) = turn.ledger.leader() {
            self.election.hear_from(turn.now, leader, position.term);
        }
        if turn.ledger.stable().index < turn.ledger.news() || turn.ledger.epoch_is_new() {
            self.election.expect_work(turn.now);
        }
    }

    fn confirm(&mut self, turn: &mut Turn, lost_cut: &LostCut) -> Result<(), Reason> {
        // Two copies of a folder may each have been confirmed while there were other voters. Only the one that the roster
        // names goes on alone, unless an operator has restored the council here.
        let is_restored_here =
            turn.ledger.voters_index() == turn.ledger.restored() && !self.consensus.log().is_foreign(turn.storage_id);
        if turn.other_voters().is_empty() && !is_restored_here && turn.is_copy {
            if self.is_confirmed() {
                self.consensus.rewrite(|_| {});
                (self.confirmation, self.leader) = (Some(Confirmation::begin(turn)), None);
                self.election = Election::default();
            }
            return Err(Cause::CopiedDisk.into());
        }
        let Some(confirmation) = &mut self.confirmation else { return Ok(()) };
        if self.has_sat_before && turn.ledger.voters().len() > 1 {
            turn.knows_every_contact()?;
        }
        let (fence, floor) = confirmation.advance(turn, self.consensus.log(), lost_cut)?;
        (self.confirmation, self.fence, self.floor) = (None, fence, floor);
        self.consensus.rewrite(|log| log.note_fences(&Fences::one(turn.me, fence)));
        turn.counts.bump(if floor > self.consensus.log().last() { "voter-below-floor" } else { "voter-confirmed" });
        self.give_way(turn);
        Ok(())
    }

    /// A leader or a candidate may have counted the earlier process, so any news of a fence makes it begin again.
    fn note_fences(&mut self, turn: &mut Turn, fences: &Fences) {
        let fences = fences.among(|peer| turn.ledger.roster().get(peer).is_some());
        if fences.highest() < Position::LIMIT && !self.consensus.log().fences.includes(&fences) {
            self.consensus.rewrite(|log| log.note_fences(&fences));
            self.note_role(turn);
            self.give_way(turn);
        }
    }

    /// If another process with its key has a later fence, this one's vote no longer counts.
    fn give_way(&mut self, turn: &mut Turn) {
        if self.is_confirmed() && self.consensus.log().fences.of(turn.me) > self.fence {
            self.confirm_again(turn);
            turn.wake(turn.now);
            turn.counts.bump("voter-superseded");
        }
    }

    fn confirm_again(&mut self, turn: &mut Turn) {
        (self.confirmation, self.floor) = (Some(Confirmation::begin(turn)), Position::default());
        (self.election, self.sat_out) = (Election::default(), 0);
    }

    fn answer_confirmation(&mut self, turn: &mut Turn, from: PeerId, ask: ConfirmRequest) {
        if ask.fence.is_some() {
            self.presence.note_start(turn, from, ask.nonce);
        }
        match ask.fence {
            Some(_) if self.presence.is_kept_waiting(turn, from) => {
                return turn.counts.bump("restless voter kept waiting");
            }
            None => self.election.forget(from),
            Some(fence) => self.note_fences(turn, &Fences::one(from, fence)),
        }
        let log = self.consensus.log();
        let memory = match self.is_confirmed() {
            true if log.last() >= self.floor && log.proposed_voters().next().is_none() => Memory::Sure,
            _ => memory_of(turn, log),
        };
        let (term, last, voters) = (log.term.max(log.highest_pre_vote), log.last(), turn.ledger.voters_index());
        let answer = ConfirmReply { ask, term, last, voters, memory, is_copy: turn.is_copy };
        turn.send(from, Message::ConfirmReply(answer, log.voters_fences()));
    }

    fn step(&mut self, turn: &mut Turn, from: PeerId, packet: RaftMessage) {
        let log = self.consensus.log();
        match packet.body {
            RaftBody::RequestVote { last, .. } if last < self.floor => {
                return turn.counts.bump("candidate-below-floor");
            }
            RaftBody::RequestVote { last, .. } if last >= log.last() && packet.term > log.term => {
                self.sat_out = 0;
                self.election.stand_back(turn)
            }
            // The leader has answered meanwhile.
            RaftBody::VoteReply { pre: true, granted: true } if !self.election.is_standing() => return,
            RaftBody::Append { .. } | RaftBody::Heartbeat { .. } => {
                self.election.hear_from(turn.now, from, packet.term)
            }
            _ => {}
        }
        self.consensus.step(turn, from, packet);
        self.note_role(turn);
    }

    fn campaign(&mut self, turn: &mut Turn) {
        if self.consensus.log().last() >= self.floor {
            self.consensus.campaign(turn);
            self.note_role(turn);
            return;
        }
        self.sat_out += 1;
        if self.sat_out >= self.may_sit_out {
            self.may_sit_out = self.may_sit_out.saturating_mul(2);
            self.confirm_again(turn);
            turn.counts.bump("voter-confirms-again");
        }
    }

    fn note_role(&mut self, turn: &mut Turn) {
        if !self.consensus.is_leader() {
            self.leader = None;
        } else if self.leader.is_none() {
            let predecessor = std::mem::take(&mut self.election).leader(0);
            self.election.hear_from(turn.now, turn.me, self.consensus.log().term);
            self.leader = Some(Leader::new(turn, &mut self.consensus, predecessor));
            turn.counts.bump("leader-elected");
        }
    }
}
