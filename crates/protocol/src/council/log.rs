//! What a voter keeps on disk for Raft.
//!
//! The ledger is the log's snapshot, so an entry is dropped as soon as the ledger has read it, whether through Raft or
//! from a neighbour. What is left is the undecided entries: usually none.

use super::fences::Fences;
use super::slots::LOG_SLOT;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{self, Ledger, Position, Record};
use crate::store::Store;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

/// An entry's term and bytes. Its evidence follows it in those.
pub(super) type RawEntry = (u64, Vec<u8>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RaftLog {
    /// Which council it belongs to: see `Ledger::restored`.
    pub restored: Index,
    /// The [`Config::storage_id`](crate::config::Config) of the disk on which it was last known to have caught up. None
    /// for a new voter, or on an empty disk.
    pub storage_id: Option<u64>,
    /// It found its seat while its disk was empty or old, and so may have had it before.
    pub was_emptied: bool,
    pub term: u64,
    pub vote: u64,
    /// The highest term for which this voter has seen a pre-vote. No term begins before a majority has seen one.
    pub highest_pre_vote: u64,
    /// None of them is beyond `term`.
    pub fences: Fences,
    base: Position,
    lines: Vec<RawEntry>,
    voters: Vec<PeerId>,
}

impl RaftLog {
    pub fn new(ledger: &Ledger, storage_id: Option<u64>) -> RaftLog {
        let mut log = RaftLog { restored: ledger.restored(), storage_id, ..RaftLog::default() };
        log.trim(ledger);
        log
    }

    pub fn load(store: &mut Store, ledger: &Ledger, storage_id: u64) -> RaftLog {
        let kept = store.load::<RaftLog>(LOG_SLOT).filter(|log| log.restored == ledger.restored());
        let mut log = kept.unwrap_or_else(|| RaftLog::new(ledger, None));
        // Founders start from copies of one disk.
        if log.term == 1 && log.voters.len() > 1 {
            log.storage_id = log.storage_id.and(Some(storage_id));
        }
        log.trim(ledger);
        log
    }

    /// Drops what the ledger has read. If the log disagrees with the ledger there, the rest was never to be either.
    pub fn trim(&mut self, ledger: &Ledger) {
        let position = ledger.position();
        if self.term_at(position.index.0) == Some(position.term) {
            self.lines.drain(..(position.index.0 - self.base.index.0) as usize);
        } else {
            self.lines.clear();
        }
        self.base = position;
        self.enter(position.term);
        ledger.voters().clone_into(&mut self.voters);
    }

    /// Moves on to `term`, unless it is there already.
    pub fn enter(&mut self, term: u64) {
        if term > self.term {
            (self.term, self.vote) = (term, raft::INVALID_ID);
        }
    }

    pub fn note_fences(&mut self, fences: &Fences) {
        self.fences.merge(fences);
        self.enter(fences.highest());
    }

    /// As much as another voter needs.
    pub fn voters_fences(&self) -> Fences {
        self.fences.among(|peer| self.voters.contains(&peer))
    }

    pub fn append(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            assert!(first.index > self.base.index.0, "an entry that the ledger has read is never replaced");
            self.lines.truncate((first.index - self.base.index.0 - 1) as usize);
            self.lines.extend(entries.iter().map(|entry| (entry.term, entry.data.to_vec())));
        }
    }

    /// Whether it is known not to be the log that last caught up: it is new, or a copy.
    pub fn is_foreign(&self, storage_id: u64) -> bool {
        self.storage_id != Some(storage_id)
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        let term = self.lines.last().map_or(self.base.term, |line| line.0);
        Position { term, index: Index(self.base.index.0 + self.lines.len() as u64) }
    }

    /// What the ledger will be if the undecided entries up to `index` are committed. None if there is no such entry.
    pub fn foresee(&self, ledger: &Ledger, index: u64) -> Option<Ledger> {
        assert_eq!(self.base, ledger.position(), "the log follows the ledger");
        let lines = self.lines.get(..=usize::try_from(index.checked_sub(self.base.index.0 + 1)?).ok()?)?;
        let mut state = ledger.clone();
        lines.iter().for_each(|line| apply(&mut state, line.0, &line.1));
        Some(state)
    }

    /// Those of each undecided entry that would change them.
    pub fn proposed_voters(&self) -> impl Iterator<Item = Vec<PeerId>> {
        self.lines.iter().filter_map(|line| match postcard::from_bytes(&line.1) {
            Ok(ledger::Entry { record: Record::Voters(voters), .. }) => Some(voters),
            _ => None,
        })
    }

    /// Whether that peer is a voter, or is about to be.
    pub fn seats(&self, peer: PeerId) -> bool {
        self.voters.contains(&peer) || self.proposed_voters().any(|voters| voters.contains(&peer))
    }

    pub fn voters(&self) -> &[PeerId] {
        &self.voters
    }

    pub fn check_invariants(&self) {
        let terms = [self.base.term].into_iter().chain(self.lines.iter().map(|line| line.0)).chain([self.term]);
        assert!(terms.is_sorted(), "the terms of a log never go down, nor beyond the voter's own");
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.base.index.0)? {
            0 => Some(self.base.term),
            offset => Some(self.lines.get(offset as usize - 1)?.0),
        }
    }
}

/// Reads the next entry of the log.
pub(super) fn apply(ledger: &mut Ledger, term: u64, bytes: &[u8]) {
    ledger.apply(Position { term, index: Index(ledger.index().0 + 1) }, postcard::from_bytes(bytes).ok());
}

/// Raft reserves zero.
pub(super) fn raft_id(peer: PeerId) -> u64 {
    u64::from(peer.0) + 1
}

pub(super) fn peer_id(raft_id: u64) -> PeerId {
    PeerId((raft_id - 1) as u16)
}

pub(super) fn entry(index: u64, (term, bytes): RawEntry) -> Entry {
    Entry { index, term, data: bytes.into(), ..Entry::default() }
}

impl raft::Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard = HardState { term: self.term, vote: self.vote, commit: self.base.index.0, ..HardState::default() };
        Ok(RaftState::new(hard, ConfState::from((self.voters.iter().copied().map(raft_id), []))))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let skipped = low.checked_sub(self.first_index()?).ok_or(StorageError::Compacted)?;
        let lines = self.lines.iter().skip(skipped as usize).cloned();
        let mut entries = (low..high).zip(lines).map(|(index, line)| entry(index, line)).collect();
        raft::util::limit_size(&mut entries, max_bytes.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.base.index.0 { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.term_at(index).ok_or(missing)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index.0)
    }

    /// A voter that is behind gets the ledger from its neighbours, like anyone else.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
