//! What councils say to each other. Any message may be lost or late, so each is repeated until it has had its effect.

use super::fences::Fences;
use super::log::RawEntry;
use crate::change::Index;
use crate::identity::{Instance, PeerId, Signature};
use crate::ledger::{
    Attestation, Certificate, Entry, Evidence, MotionBatch, Position, Record, SignedRow, Signer, Uptime,
};
use crate::store::encode;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Messages beyond this many in one turn are dropped. Everything is repeated until it has had its effect.
const MAX_UNREAD: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Rows(Vec<SignedRow>),
    MotionBatch(MotionBatch),
    /// With the folder that it comes from, and the fences that its sender knows.
    Raft(RaftMessage, Instance, Fences),
    ConfirmRequest(ConfirmRequest),
    ConfirmReply(ConfirmReply, Fences),
    /// There is work for the council. A voter answers whether it leads, and if not, makes sure that another does.
    Nudge {
        holds_uncut: bool,
    },
    /// With the last byte of the term. That is enough to tell a deposed leader, and is all that an idle council says.
    Leading {
        term: u8,
    },
    NotLeading,
    Poll(Poll),
    Vote(Vote),
    /// A new voter asks for the next waiting checkpoint above this one.
    FetchWaiting {
        above: Index,
    },
    WaitingCut {
        above: Index,
        kept: Option<WaitingCut>,
    },
    /// To the leader: how long its sender has been running.
    Uptime(Uptime),
    /// To the voters: its sender lacks part of the cut, and no more is coming.
    Starved,
    /// To the leader: its sender has been warned by the policy, and documents are crossing its links.
    CatchingUp,
    /// Its sender has read so far, and is about to restore the council. The answer is whether the other has read further.
    Listening(Index),
    HasReadFurther(bool),
    /// From a peer that is not confirmed to a voter, with a nonce. See `testimony`, and `roll_call` for other members.
    AskForTestimony(u32),
    Testimony(u32, Testimony<Vec<u8>>),
    /// To a voter whose message was ignored: another process with its key has taken this later fence.
    Superseded(u64),
    /// From a starved voter, if some member lacks folders. One answers once its parent has all that it can give. See `lost_cut`.
    AskIfDrained,
    Drained,
    /// From the leader to one voter. See `seconding`.
    AskToSecond(Box<(Record, Evidence)>),
    Seconded(Signer),
    /// To the leader, for peers that answer by parcel: the batch of one, and that some are catching up. See `proxies`.
    CarriedBatch(MotionBatch),
    AnswerFor(Vec<PeerId>),
}

/// One member's answer. It travels with its ids encoded, since a whole site may ask at once over one thin link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony<Ids = Version> {
    /// It may vote, or its disk has shown no sign of being old.
    pub is_sound: bool,
    pub checkpoint: Index,
    /// The edits that it has besides.
    pub beyond: Ids,
}

/// Whether what a [`Mailbox`] has sent is worth no packet of its own on a metered link. That is rows, the first variant.
pub(crate) fn can_wait(bytes: &[u8]) -> bool {
    matches!(postcard::take_from_bytes::<Index>(bytes), Ok((_, [0, ..])))
}

/// How much of what a [`Mailbox`] has sent is there only to stop a liar.
pub(crate) fn signature_bytes(bytes: &[u8]) -> usize {
    let evidence = |line: &RawEntry| postcard::take_from_bytes::<Entry>(&line.1).map_or(0, |(_, rest)| rest.len());
    match postcard::from_bytes::<(Index, Message)>(bytes).map(|(_, message)| message) {
        Ok(Message::Rows(rows)) => rows.len() * size_of::<Signature>(),
        Ok(Message::Raft(RaftMessage { body, .. }, ..)) => match body {
            RaftBody::Append { lines, proof, .. } => lines.iter().map(evidence).sum::<usize>() + encode(&proof).len(),
            RaftBody::Heartbeat { proof, .. } => encode(&proof).len(),
            RaftBody::Appended { signature, .. } => encode(&signature).len(),
            _ => 0,
        },
        Ok(Message::WaitingCut { kept: Some(kept), .. }) => encode(&kept.attestation).len(),
        Ok(Message::AskToSecond(_) | Message::Seconded(_)) => bytes.len(),
        _ => 0,
    }
}

impl Message {
    /// Whether a peer that has no seat has any reason to send it.
    pub fn needs_no_seat(&self) -> bool {
        match self {
            Message::Raft(..)
            | Message::ConfirmRequest(_)
            | Message::Superseded(_)
            | Message::Leading { .. }
            | Message::Poll(_)
            | Message::Vote(_)
            | Message::AskToSecond(_)
            | Message::Seconded(_)
            | Message::WaitingCut { .. } => false,
            Message::ConfirmReply(_, fences) => *fences == Fences::default(),
            _ => true,
        }
    }

    /// The term that it could take its receiver to.
    pub fn term(&self) -> Option<u64> {
        match self {
            Message::Raft(packet, _, fences) => Some(packet.term.max(fences.highest())),
            Message::ConfirmRequest(ask) => ask.fence,
            Message::ConfirmReply(answer, fences) => Some(answer.term.max(fences.highest())),
            Message::Superseded(fence) => Some(*fence),
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    pub term: u64,
    pub body: RaftBody,
}

/// Raft's messages, in an encoding of our own that is a fraction of the library's.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RaftBody {
    Append {
        after: Position,
        lines: Vec<RawEntry>,
        commit: u64,
        proof: Option<CommitProof>,
    },
    Appended {
        index: u64,
        /// Under the state at `index`, unless its sender's ledger has read so far.
        signature: Option<Signature>,
    },
    Refused {
        index: u64,
        hint: Position,
    },
    Heartbeat {
        commit: u64,
        proof: Option<CommitProof>,
    },
    HeartbeatReply {
        commit: u64,
    },
    /// A pre-vote only asks whether the voters would vote, and changes nobody's term.
    RequestVote {
        pre: bool,
        last: Position,
    },
    VoteReply {
        pre: bool,
        granted: bool,
    },
}

/// The certificate of the state at the leader's commit, unless that is from before states were signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CommitProof(pub Option<Arc<Certificate>>);

/// A voter that has started asks this of the others. See `confirmation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ConfirmRequest {
    pub nonce: u64,
    /// None in the first round.
    pub fence: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ConfirmReply {
    pub ask: ConfirmRequest,
    /// The highest term that it has been in, or has had a pre-vote for.
    pub term: u64,
    pub last: Position,
    /// Which list of voters it goes by.
    pub voters: Index,
    pub memory: Memory,
    /// See [`Turn::is_copy`](super::turn::Turn::is_copy).
    pub is_copy: bool,
}

/// How far a respondent's answer can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Memory {
    /// Its disk has been emptied or damaged, or is a copy of any age.
    Lost,
    /// It knows only the ledger, as a voter does that has just taken its seat.
    Blank,
    /// From a log that is not confirmed or is below its floor, or while the voters may be changing.
    Doubtful,
    Sure,
}

/// The leader asks the voters which edits they hold, to work out the next cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Poll {
    /// The newest checkpoint, against whose cut votes are coded.
    pub after: Index,
    /// How far a voter must have read.
    pub fresh_from: Index,
}

/// A voter's answer to a poll.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Vote {
    pub poll: Poll,
    pub read: Index,
    pub have: Vec<u8>,
}

/// One waiting checkpoint, on its way to a new voter.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct WaitingCut {
    pub index: Index,
    /// The stable checkpoint, against whose cut this one's is coded.
    pub stable: Index,
    pub cut: Vec<u8>,
    pub attestation: Box<Attestation>,
}

/// Each message says where its sender's council was last restored, and means nothing to any other council.
#[derive(Default)]
pub(super) struct Mailbox {
    unread: VecDeque<(PeerId, Index, Message)>,
    unsent: VecDeque<(PeerId, Vec<u8>)>,
    /// How many links each peer's last message had crossed.
    hops: BTreeMap<PeerId, u8>,
}

impl Mailbox {
    pub fn note_hops(&mut self, from: PeerId, hops: u8) {
        self.hops.insert(from, hops);
    }

    pub fn hops_from(&self, peer: PeerId) -> u8 {
        self.hops.get(&peer).copied().unwrap_or(0)
    }

    pub fn receive(&mut self, from: PeerId, bytes: &[u8], restored: Index) -> Option<()> {
        let (theirs, message): (Index, Message) = postcard::from_bytes(bytes).ok()?;
        (theirs == restored && self.unread.len() < MAX_UNREAD).then(|| self.keep(from, message, restored))
    }

    pub fn keep(&mut self, from: PeerId, message: Message, restored: Index) {
        self.unread.push_back((from, restored, message));
    }

    pub fn send(&mut self, to: PeerId, message: &Message, restored: Index) {
        self.unsent.push_back((to, encode(&(restored, message))));
    }

    pub fn has_in(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn next_in(&mut self, restored: Index) -> Option<(PeerId, Message)> {
        let mut unread = std::iter::from_fn(|| self.unread.pop_front());
        unread.find(|letter| letter.1 == restored).map(|(from, _, message)| (from, message))
    }

    pub fn next_out(&mut self) -> Option<(PeerId, Vec<u8>)> {
        self.unsent.pop_front()
    }

    pub fn clear(&mut self) {
        self.unread.clear();
    }
}
