//! The ledger on disk: a list of updates, of which the first is whole and the rest are small.

use super::checkpoint::Checkpoint;
use super::state::Ledger;
use super::update::Update;
use crate::archive::{self, StoredCut};
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::store::{Kind, Slot, Store, encode};
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const SLOT: Slot = Kind::Ledger.slot(0);

/// The list is written afresh once it is this many times as long as the whole ledger.
const GROWTH: usize = 4;
/// A start has the next save write it afresh too, unless that would be more than this.
const SHORT_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct SavedUpdate {
    newest: (Index, SavedCut),
    stable: (Index, SavedCut),
    rest: Vec<u8>,
}

impl SavedUpdate {
    /// In bytes, roughly.
    fn len(&self) -> usize {
        let len = |cut: &SavedCut| if let SavedCut::AgainstNewest(bytes) = cut { bytes.len() } else { 0 };
        len(&self.newest.1) + len(&self.stable.1) + self.rest.len()
    }
}

/// A cut, in terms of the line before.
#[derive(Serialize, Deserialize)]
enum SavedCut {
    Newest,
    Stable,
    AgainstNewest(Vec<u8>),
    /// For one that is far from both, as in the first line.
    Archived(StoredCut),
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
        let mut lens = lines.iter().flatten().map(SavedUpdate::len);
        saved.room_bytes =
            (lens.next().filter(|&whole| whole > SHORT_BYTES).unwrap_or(0) * GROWTH).saturating_sub(lens.sum());
        for line in lines {
            if line.ok().and_then(|line| saved.read(store, line)).is_none_or(|update| ledger.learn(&update).is_err()) {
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
            let whole = SavedLedger::default().line(store, ledger);
            self.room_bytes = whole.len() * GROWTH;
            store.put(SLOT, &whole);
        } else {
            let line = self.line(store, ledger);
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

    fn line(&self, store: &mut Store, ledger: &Ledger) -> Vec<u8> {
        let (streams, near) = (self.newest.cut.stream_count(), store.archive.least_streams);
        let mut code = |checkpoint: Checkpoint| match checkpoint.index {
            index if checkpoint == self.newest => (index, SavedCut::Newest),
            index if checkpoint == self.stable => (index, SavedCut::Stable),
            index if checkpoint.cut.stream_count().abs_diff(streams) >= near => {
                (index, SavedCut::Archived(StoredCut::new(store, &checkpoint.cut)))
            }
            index => (index, SavedCut::AgainstNewest(encode_version(&checkpoint.cut, &self.newest.cut))),
        };
        let Update { newest, stable, rest } = ledger.update_since(self.index);
        encode(&SavedUpdate { newest: code(newest), stable: code(stable), rest })
    }

    fn read(&self, store: &mut Store, line: SavedUpdate) -> Option<Update> {
        let mut checkpoint = |(index, cut)| {
            let cut: Arc<Version> = match cut {
                SavedCut::Newest => self.newest.cut.clone(),
                SavedCut::Stable => self.stable.cut.clone(),
                SavedCut::AgainstNewest(bytes) => {
                    let mut cut = decode_version(&bytes, &self.newest.cut).ok()?;
                    cut.share(archive::open(store));
                    cut.into()
                }
                SavedCut::Archived(stored) => stored.load(store).ok()?.into(),
            };
            Some(Checkpoint { index, cut })
        };
        Some(Update { newest: checkpoint(line.newest)?, stable: checkpoint(line.stable)?, rest: line.rest })
    }
}
