//! Checkpoints, and the rows by which members acknowledge them.

use crate::archive::StoredCut;
use crate::change::Index;
use crate::identity::PeerId;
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

/// A member's acknowledgement, on its way to the ledger's table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Whose it is.
    pub member: PeerId,
    /// The newest checkpoint that it holds in full. It will never again make an edit without having seen all of that.
    pub acknowledged: Index,
    /// Edits that it holds and the cut lacks, if it made them or their author is no member. They may be older than the
    /// acknowledged checkpoint, and would die if that became stable first. So the row counts only once a cut covers
    /// them.
    #[serde(with = "super::packed")]
    pub owed: Version,
}

impl Row {
    /// Of two rows for one checkpoint, only what both owe is still owed. Returns the rest.
    pub(crate) fn merge_owed(&mut self, other: &Row) -> Version {
        if self.acknowledged != other.acknowledged {
            return Version::default();
        }
        let released = self.owed.without(&other.owed);
        self.owed = self.owed.without(&released);
        released
    }
}
