//! The Raft library, behind the few calls that we need.
//!
//! Raft is never ticked: our own timers say when to campaign and when to repeat, so it is deterministic, and silent
//! when idle. Its messages travel in our own encoding, and are checked first, because the library panics on nonsense.

use super::log::{RaftLog, apply, entry, peer_id, raft_id};
use super::message::{Message, RaftBody, RaftMessage};
use super::turn::Turn;
use super::witnesses::{Witnesses, follow_commit, is_borne_out};
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Entry, Evidence, Ledger, Position, Record, certify};
use crate::store::encode;
use raft::eraftpb::{self, ConfChange, ConfChangeType, MessageType};
use raft::{RawNode, StateRole};

const MAX_APPEND_BYTES: u64 = 16 << 10;

pub(super) struct Consensus {
    node: RawNode<RaftLog>,
    pub witnesses: Witnesses,
}

impl Consensus {
    pub fn new(me: PeerId, log: RaftLog) -> Consensus {
        let config = raft::Config {
            id: raft_id(me),
            applied: log.base().index.0,
            pre_vote: true,
            // Followers hear of a commit with the ledger.
            skip_bcast_commit: true,
            max_size_per_msg: MAX_APPEND_BYTES,
            ..raft::Config::default()
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &silent).expect("the settings are constant, and the voters distinct");
        Consensus { node, witnesses: Witnesses::default() }
    }

    pub fn log(&self) -> &RaftLog {
        self.node.store()
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// How much of the log a voter is known to hold, if this one leads.
    pub fn matched(&self, voter: PeerId) -> Index {
        Index(self.node.raft.prs().get(raft_id(voter)).map_or(0, |progress| progress.matched))
    }

    /// Changes the log behind Raft's back, and so starts Raft afresh, as a follower.
    pub fn rewrite(&mut self, change: impl FnOnce(&mut RaftLog)) {
        let mut log = self.log().clone();
        change(&mut log);
        *self = Consensus::new(peer_id(self.node.raft.id), log);
    }

    pub fn mark_caught_up(&mut self, storage_id: u64) {
        self.node.mut_store().storage_id = Some(storage_id);
    }

    /// Takes in what the ledger has learnt from a neighbour.
    pub fn follow(&mut self, ledger: &Ledger) {
        if ledger.position() != self.log().base() {
            self.rewrite(|log| log.trim(ledger));
        }
    }

    pub fn campaign(&mut self, turn: &mut Turn) {
        self.note_pre_vote(self.log().term + 1);
        let _only_if_a_voter = self.node.campaign();
        self.settle(turn);
    }

    /// Asks every voter how far it has got, which makes Raft send again what was lost.
    pub fn ping(&mut self, turn: &mut Turn) {
        self.node.ping();
        self.settle(turn);
    }

    /// Where the entry will stand, if it is committed.
    pub fn propose(&mut self, turn: &mut Turn, (record, evidence): (Record, Evidence)) -> Index {
        let entry = Entry { leader: turn.me, age: turn.age, wall: turn.cx.wall, record };
        let _only_if_leading = self.node.propose(Vec::new(), encode(&(entry, evidence)));
        let index = Index(self.node.raft.raft_log.last_index());
        self.settle(turn);
        index
    }

    pub fn step(&mut self, turn: &mut Turn, from: PeerId, packet: RaftMessage) {
        if !self.is_sound(&packet) {
            return turn.counts.bump("council-message-dropped");
        }
        let RaftMessage { term, body } = packet;
        if self.is_leader() && term == self.log().term && !self.witnesses.hear(turn, self.node.store(), from, &body) {
            return turn.counts.bump("answer without its signature");
        }
        if let RaftBody::Append { after, lines, .. } = &body
            && !is_borne_out(turn.ledger, self.log(), *after, lines)
        {
            return turn.counts.bump("entry without its evidence");
        }
        let mut proof = None;
        match body {
            RaftBody::Append { after, commit, proof: Some(ref shown), .. }
                if commit <= after.index.0 && self.log().term_at(after.index.0) == Some(after.term) =>
            {
                proof = Some((commit, shown.clone()))
            }
            RaftBody::Heartbeat { commit, proof: Some(ref shown) } => proof = Some((commit, shown.clone())),
            RaftBody::RequestVote { pre: true, .. } => self.note_pre_vote(term),
            // Raft would count a late answer to the pre-vote for an earlier term.
            RaftBody::VoteReply { pre: true, granted: true } if term != self.log().term + 1 => return,
            // What a voter has committed, it holds. This tells the leader where to go on from, if it has lost the
            // place in a log that is trimmed, or the ledger has caught the voter up.
            RaftBody::HeartbeatReply { commit } => {
                self.step(turn, from, RaftMessage { term, body: RaftBody::appended(commit) });
            }
            _ => {}
        }
        let message = eraftpb::Message { from: raft_id(from), to: self.node.raft.id, term, ..body.into() };
        let _unless_from_a_stranger = self.node.step(message);
        self.settle(turn);
        if let Some((commit, proof)) = proof.filter(|_| term == self.log().term) {
            follow_commit(turn, self.log(), commit, proof);
            self.follow(turn.ledger);
        }
    }

    fn note_pre_vote(&mut self, term: u64) {
        let log = self.node.mut_store();
        log.highest_pre_vote = log.highest_pre_vote.max(term);
    }

    fn is_sound(&self, RaftMessage { term, body }: &RaftMessage) -> bool {
        let (ours, last) = (self.log().term, self.log().last().index.0);
        // Only one voter leads in a term.
        let from_leader = !(self.is_leader() && *term == ours);
        // And it knows of each commit first, unless it was reverted with its memory. Its entries may then be others.
        let base = self.log().base();
        let has_forgotten = |commit| base.term == *term && commit < base.index.0;
        (1..Position::LIMIT).contains(term)
            && match body {
                RaftBody::Append { after, lines, commit, .. } => {
                    let terms = [1, after.term].into_iter().chain(lines.iter().map(|line| line.0)).chain([*term]);
                    from_leader && after.is_sane() && terms.is_sorted() && !has_forgotten(*commit)
                }
                RaftBody::Heartbeat { commit, .. } => from_leader && *commit <= last,
                RaftBody::Appended { index, .. } => *index <= last || *term != ours,
                RaftBody::HeartbeatReply { commit } => {
                    *commit <= base.index.0 || *term != ours || self.log().term_at(*commit).is_some_and(|it| it < ours)
                }
                RaftBody::Refused { index, hint } => (*index <= last && hint.index.0 <= *index) || *term != ours,
                RaftBody::RequestVote { .. } | RaftBody::VoteReply { .. } => true,
            }
    }

    /// Carries out what Raft asks for. Nothing leaves before the store's commit, so a write counts as durable at once.
    fn settle(&mut self, turn: &mut Turn) {
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let log = self.node.mut_store();
            log.append(ready.entries());
            if let Some(hard) = ready.hs() {
                (log.term, log.vote) = (hard.term, hard.vote);
            }
            let (mut messages, mut committed) = (ready.take_messages(), ready.take_committed_entries());
            messages.extend(ready.take_persisted_messages());
            let mut more = self.node.advance(ready);
            messages.extend(more.take_messages());
            committed.extend(more.take_committed_entries());
            self.node.advance_apply();
            if let Some(last) = committed.last() {
                let backing = self.witnesses.backing(turn.ledger, turn.me, Index(last.index));
                committed.iter().for_each(|entry| apply(turn.ledger, entry.term, &entry.data));
                assert_eq!(turn.ledger.index().0, last.index, "Raft commits from where the ledger ends");
                certify(turn.ledger, turn.me, turn.secret, backing);
            }
            let (voters, fences) = (self.log().voters().to_vec(), self.log().voters_fences());
            self.node.mut_store().trim(turn.ledger);
            for message in messages {
                let (to, term) = (peer_id(message.to), message.term);
                if let Some(mut body) = RaftBody::of(message) {
                    self.witnesses.complete(turn, self.log(), to, &mut body);
                    turn.send(to, Message::Raft(RaftMessage { term, body }, turn.instance, fences.clone()));
                }
            }
            if voters != turn.ledger.voters() {
                self.change_voters(turn, &voters);
            }
        }
    }

    /// The voters are part of the ledger, and a change to them is an ordinary entry. The leader proposes one only into
    /// an empty log, and nothing after it until it is applied, which is all that Raft's own entries for this would
    /// ensure.
    fn change_voters(&mut self, turn: &Turn, before: &[PeerId]) {
        let after = turn.ledger.voters();
        if !self.is_leader() || !after.contains(&turn.me) {
            return self.rewrite(|_| {});
        }
        let added = after.iter().filter(|voter| !before.contains(voter)).map(|voter| (voter, ConfChangeType::AddNode));
        let gone =
            before.iter().filter(|voter| !after.contains(voter)).map(|voter| (voter, ConfChangeType::RemoveNode));
        for (&voter, change_type) in added.chain(gone) {
            let change = ConfChange { change_type, node_id: raft_id(voter), ..ConfChange::default() };
            self.node.apply_conf_change(&change).expect("the leader is still a voter");
        }
    }
}

impl RaftBody {
    fn appended(index: u64) -> RaftBody {
        RaftBody::Appended { index, signature: None }
    }

    fn of(message: eraftpb::Message) -> Option<RaftBody> {
        let eraftpb::Message { index, log_term, commit, reject, .. } = message;
        let position = |index| Position { term: log_term, index: Index(index) };
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                let lines = message.entries.iter().map(|entry| (entry.term, entry.data.to_vec())).collect();
                RaftBody::Append { after: position(index), lines, commit, proof: None }
            }
            MessageType::MsgAppendResponse if reject => {
                RaftBody::Refused { index, hint: position(message.reject_hint) }
            }
            MessageType::MsgAppendResponse => RaftBody::appended(index),
            MessageType::MsgHeartbeat => RaftBody::Heartbeat { commit, proof: None },
            MessageType::MsgHeartbeatResponse => RaftBody::HeartbeatReply { commit },
            MessageType::MsgRequestPreVote => RaftBody::RequestVote { pre: true, last: position(index) },
            MessageType::MsgRequestVote => RaftBody::RequestVote { pre: false, last: position(index) },
            MessageType::MsgRequestPreVoteResponse => RaftBody::VoteReply { pre: true, granted: !reject },
            MessageType::MsgRequestVoteResponse => RaftBody::VoteReply { pre: false, granted: !reject },
            _ => return None,
        })
    }
}

/// The library is not told of the leader's commit, so only a leader applies entries. See `witnesses`.
impl From<RaftBody> for eraftpb::Message {
    fn from(body: RaftBody) -> eraftpb::Message {
        use eraftpb::Message as M;
        let of = |msg_type| M { msg_type, ..M::default() };
        let at = |position: Position, msg_type| M { index: position.index.0, log_term: position.term, ..of(msg_type) };
        match body {
            RaftBody::Append { after, lines, .. } => {
                let entries = (after.index.0 + 1..).zip(lines).map(|(index, line)| entry(index, line)).collect();
                M { entries, ..at(after, MessageType::MsgAppend) }
            }
            RaftBody::Appended { index, .. } => M { index, ..of(MessageType::MsgAppendResponse) },
            RaftBody::Refused { index, hint } => {
                M { index, reject: true, reject_hint: hint.index.0, ..at(hint, MessageType::MsgAppendResponse) }
            }
            RaftBody::Heartbeat { .. } => of(MessageType::MsgHeartbeat),
            RaftBody::HeartbeatReply { commit } => M { commit, ..of(MessageType::MsgHeartbeatResponse) },
            RaftBody::RequestVote { pre: true, last } => at(last, MessageType::MsgRequestPreVote),
            RaftBody::RequestVote { pre: false, last } => at(last, MessageType::MsgRequestVote),
            RaftBody::VoteReply { pre: true, granted } => {
                M { reject: !granted, ..of(MessageType::MsgRequestPreVoteResponse) }
            }
            RaftBody::VoteReply { pre: false, granted } => {
                M { reject: !granted, ..of(MessageType::MsgRequestVoteResponse) }
            }
        }
    }
}
