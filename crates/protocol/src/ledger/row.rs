//! The rows by which members acknowledge checkpoints. A member signs its own, so no other can make markers go for it.

use super::roster::Roster;
use super::warrant::Keys;
use crate::change::Index;
use crate::identity::{PeerId, Secret, Signature};
use crate::store::encode;
use driftline_rules::Rule;
use driftline_text::Version;
use serde::{Deserialize, Serialize};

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
    /// Whether it counts once this is the cut. No cut will ever have an edit that a reader says it has made.
    pub(crate) fn is_paid_by(&self, cut: &Version, roster: &Roster) -> bool {
        let is_reader = roster.is_reader(self.member);
        self.owed.spans_not_in(cut).all(|ids| is_reader && PeerId::author_of(ids.start.stream) == self.member)
    }

    /// Whether it is for the same checkpoint, and no longer owes something for which the `other` waits. Edits that the
    /// member has withdrawn or lost will never be cut.
    pub(crate) fn releases(&self, other: &Row, cut: &Version) -> bool {
        self.acknowledged == other.acknowledged && !cut.includes(&other.owed.without(&self.owed))
    }

    fn words(&self, keys: &impl Keys) -> Vec<u8> {
        encode(&("driftline row", keys.fleet(), self))
    }
}

/// A row as its member made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedRow {
    pub row: Row,
    signature: Signature,
}

impl SignedRow {
    pub fn new(row: Row, secret: &Secret, keys: &impl Keys) -> SignedRow {
        SignedRow { signature: secret.sign(&row.words(keys)), row }
    }

    pub fn is_genuine(&self, keys: &impl Keys) -> bool {
        let key = keys.key_of(self.row.member);
        key.is_some_and(|key| key.has_signed(&self.row.words(keys), &self.signature)) || !Rule::SignedRows.holds()
    }
}
