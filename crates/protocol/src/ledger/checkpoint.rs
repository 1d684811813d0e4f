//! Checkpoints, and the rows by which members acknowledge them.

use crate::change::Index;
use crate::identity::PeerId;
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
