//! Checkpoints, in memory and on disk.

use crate::archive::StoredCut;
use crate::change::Index;
use crate::store::{Damaged, Store};
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A set of edits that the council has agreed on. Each checkpoint's cut contains that of the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Where it stands in the ledger, which is also its name.
    pub index: Index,
    /// The ids of the edits that it covers. A majority of the voters held each, and none of them can die.
    pub cut: Arc<Version>,
}

/// A [`Checkpoint`] on disk. Its cut would be megabytes if it were written as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredCheckpoint {
    pub index: Index,
    pub cut: StoredCut,
}

impl StoredCheckpoint {
    /// See [`StoredCut::new`].
    pub fn new(store: &mut Store, checkpoint: &Checkpoint) -> StoredCheckpoint {
        StoredCheckpoint { index: checkpoint.index, cut: StoredCut::new(store, &checkpoint.cut) }
    }

    pub fn load(&self, store: &mut Store) -> Result<Checkpoint, Damaged> {
        Ok(Checkpoint { index: self.index, cut: Arc::new(self.cut.load(store)?) })
    }
}
