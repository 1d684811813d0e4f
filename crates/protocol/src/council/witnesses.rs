//! How each state that the leader commits comes to have two signatures, with no round trip of its own.
//!
//! A follower works out the state at the end of what it has appended, and signs that in its answer. The leader counts no
//! answer without that signature. So it has one for whichever entry a majority has reached, and adds its own.
//! A follower takes no commit on the leader's word: it needs both signatures, like any peer.

use super::log::{RaftLog, RawEntry, apply};
use super::message::{CommitProof, RaftBody};
use super::turn::Turn;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{
    Backing, Entry, Evidence, Ledger, Position, Signer, backing_when_alone, certificate_of, has_signed, proven,
    statement,
};
use driftline_rules::Rule;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Witnesses {
    /// For the undecided entries of this leader's term.
    signers: BTreeMap<Index, Signer>,
    /// How far each follower has said that it has read. Usually that is all, so it needs no proof of the last commit.
    read: BTreeMap<PeerId, Index>,
}

impl Witnesses {
    pub fn note_read(&mut self, follower: PeerId, read: Index) {
        self.read.insert(follower, read);
    }

    /// Adds the signatures that a message of Raft's needs. The log must begin where the ledger ends.
    pub fn complete(&self, turn: &Turn, log: &RaftLog, to: PeerId, body: &mut RaftBody) {
        match body {
            RaftBody::Append { commit, proof, .. } | RaftBody::Heartbeat { commit, proof }
                if *commit == turn.ledger.index().0 && self.read.get(&to) != Some(&turn.ledger.index()) =>
            {
                *proof = Some(CommitProof(certificate_of(turn.ledger).cloned()));
            }
            RaftBody::Appended { index, signature } => {
                let state = log.foresee(turn.ledger, *index);
                *signature = state.map(|state| statement(&state, to).sign(turn.secret));
            }
            _ => {}
        }
    }

    /// Whether this leader may count a message from a follower in its term.
    pub fn hear(&mut self, turn: &Turn, log: &RaftLog, from: PeerId, body: &RaftBody) -> bool {
        let &RaftBody::Appended { index, signature } = body else { return true };
        // Raft commits nothing by counting the answers to any other entry.
        if index <= log.base().index.0 || log.term_at(index) != Some(log.term) {
            return true;
        }
        let signed = signature.map(|signature| Signer { peer: from, signature }).zip(log.foresee(turn.ledger, index));
        let signed = signed.filter(|(signer, state)| has_signed(state, signer, &statement(state, turn.me)));
        signed.map(|(signer, _)| self.signers.insert(Index(index), signer)).is_some()
    }

    /// For the state at `index`, to which the `leader` is about to bring this ledger.
    pub fn backing(&mut self, ledger: &Ledger, leader: PeerId, index: Index) -> Backing {
        self.signers = self.signers.split_off(&index);
        self.signers.remove(&index).map_or_else(|| backing_when_alone(ledger, leader), Backing::Witness)
    }
}

/// Brings a follower's ledger to the leader's commit, if its log leads to the state that was signed.
pub(super) fn follow_commit(turn: &mut Turn, log: &RaftLog, commit: u64, CommitProof(certificate): CommitProof) {
    if let Some(state) = log.foresee(turn.ledger, commit)
        && let Ok(state) = proven(turn.ledger, state, certificate)
    {
        *turn.ledger = state;
    }
}

/// Whether each of these entries has the evidence that it needs. Raft itself refuses those that do not fit the log.
///
/// Entries from before folder format 11 have none, but they are all decided once a state has been signed.
pub(super) fn is_borne_out(ledger: &Ledger, log: &RaftLog, after: Position, lines: &[RawEntry]) -> bool {
    if log.term_at(after.index.0) != Some(after.term) || certificate_of(ledger).is_none() || !Rule::Evidence.holds() {
        return true;
    }
    let mut state = log.foresee(ledger, after.index.0).unwrap_or_else(|| ledger.clone());
    lines.iter().all(|(term, bytes)| {
        let is_shown = postcard::take_from_bytes::<Entry>(bytes).ok().is_none_or(|(entry, rest)| {
            postcard::from_bytes::<Evidence>(rest).unwrap_or_default().bears_out(&state, &entry.record)
        });
        apply(&mut state, *term, bytes);
        is_shown
    })
}
