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
struct Line {
    newest: (Index, Cut),
    stable: (Index, Cut),
    rest: Vec<u8>,
}

/// A cut, in terms of the line before.
#[derive(Serialize, Deserialize)]
enum Cut {
    Newest,
    Stable,
    AgainstNewest(Vec<u8>),
}

/// What is on disk.
#[derive(Default)]
pub(crate) struct Journal {
    index: Index,
    newest: Checkpoint,
    stable: Checkpoint,
    room_bytes: usize,
}

impl Journal {
    /// A ledger that is damaged is dropped whole, since the rest of the disk may be ahead of what is left of it.
    pub fn open(store: &mut Store) -> (Journal, Option<Ledger>) {
        let (mut journal, mut ledger) = (Journal::default(), Ledger::default());
        let lines = store.load_each::<Line>(SLOT);
        let is_empty = lines.is_empty();
        for line in lines {
            if line.ok().and_then(|line| journal.read(line)).is_none_or(|update| ledger.learn(&update).is_err()) {
                store.delete(SLOT);
                return Default::default();
            }
            journal.reach(&ledger);
        }
        (journal, (!is_empty).then_some(ledger))
    }

    pub fn save(&mut self, store: &mut Store, ledger: &Ledger) {
        if self.room_bytes == 0 {
            let whole = Journal::default().line(ledger);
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
            index if index == self.newest.index => (index, Cut::Newest),
            index if index == self.stable.index => (index, Cut::Stable),
            index => (index, Cut::AgainstNewest(encode_version(&checkpoint.cut, &self.newest.cut))),
        };
        let Update { newest, stable, rest } = ledger.update_since(self.index);
        encode(&Line { newest: code(newest), stable: code(stable), rest })
    }

    fn read(&self, line: Line) -> Option<Update> {
        let checkpoint = |(index, cut)| {
            let cut: Arc<Version> = match cut {
                Cut::Newest => self.newest.cut.clone(),
                Cut::Stable => self.stable.cut.clone(),
                Cut::AgainstNewest(bytes) => decode_version(&bytes, &self.newest.cut).ok()?.into(),
            };
            Some(Checkpoint { index, cut })
        };
        Some(Update { newest: checkpoint(line.newest)?, stable: checkpoint(line.stable)?, rest: line.rest })
    }
}
