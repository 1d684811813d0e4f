//! What councils say to each other.

use super::checkpoints::{Poll, Vote};
use super::confirmation::{Answer, Ask};
use super::consensus::Packet;
use super::waiting::Kept;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Petition, Row, Uptime};
use crate::store::encode;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Messages beyond this many in one turn are dropped. Everything is repeated until it has had its effect.
const MAX_UNREAD: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Rows(Vec<Row>),
    Petition(Petition),
    Raft(Packet),
    Ask(Ask),
    Answer(Answer),
    /// There is work for the council. A voter answers whether it leads, and if not, makes sure that another does.
    Nudge {
        holds_uncut: bool,
    },
    Leading {
        term: u64,
    },
    NotLeading,
    Poll(Poll),
    Vote(Vote),
    /// A new voter asks for the next waiting checkpoint above this one.
    Recall {
        above: Index,
    },
    Kept {
        above: Index,
        kept: Option<Kept>,
    },
    /// To the leader: how long its sender has been running.
    Uptime(Uptime),
    /// To the voters: its sender lacks part of the cut, and no more is coming.
    Starved,
}

/// Each message says where its sender's council was last restored, and means nothing to any other council.
#[derive(Default)]
pub(super) struct Mail {
    unread: VecDeque<(PeerId, Index, Message)>,
    unsent: VecDeque<(PeerId, Vec<u8>)>,
}

impl Mail {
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
