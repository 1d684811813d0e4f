//! The ledger on disk: a list of updates, of which the first is whole and the rest are small.

use super::checkpoint::Checkpoint;
use super::state::Ledger;
use super::update::Update;
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::store::{Kind, Slot, Store, encode};
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const SLOT: Slot = Kind::Ledger.slot(0);

/// The list is written afresh once it is this many times as long as the whole ledger.
const GROWTH: usize = 4;

#[derive(Serialize, Deserialize)]
struct SavedUpdate {
    newest: (Index, SavedCut),
    stable: (Index, SavedCut),
    rest: Vec<u8>,
}

/// A cut, in terms of the line before.
#[derive(Serialize, Deserialize)]
enum SavedCut {
    Newest,
    Stable,
    AgainstNewest(Vec<u8>),
}

/// What is on disk.
#[derive(Default)]
pub(crate) struct SavedLedger {
    index: Index,
    newest: Checkpoint,
    stable: Checkpoint,
    room_bytes: usize,
}

impl SavedLedger {
    /// A ledger that is damaged is dropped whole, since the rest of the disk may be ahead of what is left of it.
    pub fn open(store: &mut Store) -> (SavedLedger, Option<Ledger>) {
        let (mut saved, mut ledger) = (SavedLedger::default(), Ledger::default());
        let lines = store.load_each::<SavedUpdate>(SLOT);
        let is_empty = lines.is_empty();
        for line in lines {
            if line.ok().and_then(|line| saved.read(line)).is_none_or(|update| ledger.learn(&update).is_err()) {
                store.delete(SLOT);
                return Default::default();
            }
            saved.reach(&ledger);
        }
        (saved, (!is_empty).then_some(ledger))
    }

    pub fn save(&mut self, store: &mut Store, ledger: &Ledger) {
        // What a lone voter decides is on no other disk, so it must not rest on lines that may have been damaged unnoticed.
        let has_new_lone_voter = ledger.voters().len() == 1 && ledger.voters_index() > self.index;
        if self.room_bytes == 0 || has_new_lone_voter {
            let whole = SavedLedger::default().line(ledger);
            self.room_bytes = whole.len() * GROWTH;
            store.put(SLOT, &whole);
        } else {
            let line = self.line(ledger);
            self.room_bytes = self.room_bytes.saturating_sub(line.len());
            store.append(SLOT, &line);
        }
        self.reach(ledger);
    }

    /// How far the ledger on disk has read.
    pub fn index(&self) -> Index {
        self.index
    }

    fn reach(&mut self, ledger: &Ledger) {
        (self.index, self.newest, self.stable) = (ledger.index(), ledger.newest.clone(), ledger.stable.clone());
    }

    fn line(&self, ledger: &Ledger) -> Vec<u8> {
        let code = |checkpoint: Checkpoint| match checkpoint.index {
            index if checkpoint == self.newest => (index, SavedCut::Newest),
            index if checkpoint == self.stable => (index, SavedCut::Stable),
            index => (index, SavedCut::AgainstNewest(encode_version(&checkpoint.cut, &self.newest.cut))),
        };
        let Update { newest, stable, rest } = ledger.update_since(self.index);
        encode(&SavedUpdate { newest: code(newest), stable: code(stable), rest })
    }

    fn read(&self, line: SavedUpdate) -> Option<Update> {
        let checkpoint = |(index, cut)| {
            let cut: Arc<Version> = match cut {
                SavedCut::Newest => self.newest.cut.clone(),
                SavedCut::Stable => self.stable.cut.clone(),
                SavedCut::AgainstNewest(bytes) => decode_version(&bytes, &self.newest.cut).ok()?.into(),
            };
            Some(Checkpoint { index, cut })
        };
        Some(Update { newest: checkpoint(line.newest)?, stable: checkpoint(line.stable)?, rest: line.rest })
    }
}
