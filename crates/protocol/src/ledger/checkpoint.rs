//! Checkpoints, and the rows by which members acknowledge them.

use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A set of edits that the council has agreed on. Each checkpoint's cut contains that of the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: Index,
    pub cut: Arc<Version>,
}

/// A member's acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub member: PeerId,
    pub acknowledged: Index,
    /// Its own and non-members' ids that it holds beyond the cut. The row counts only once a cut covers them.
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
