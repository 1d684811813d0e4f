//! Deletes that a write-off may undo. The reports keep them, and hand them back to be done again when that is due.

use crate::change::Change;
use driftline_text::{Edit, Version};
use serde::{Deserialize, Serialize};

/// Targets that are to be deleted again if a write-off brings them back.
#[derive(Serialize, Deserialize)]
pub struct Redo {
    /// The name of their document.
    pub doc: String,
    /// Their ids.
    #[serde(with = "crate::ledger::packed")]
    pub targets: Version,
    /// What the same edit inserted. If the write-off takes that too, the targets are the only reading left, and stay.
    #[serde(with = "crate::ledger::packed")]
    pub new_text: Version,
}

impl Redo {
    /// Also gives the ids of the changes that only delete, and are done again whatever else is lost. Those share one entry.
    ///
    /// In an editor, a replacement is some deletes and then the new text, each a change of its own. So deletes go together
    /// with the insert that their author made next.
    pub fn of(doc: &str, changes: &[Change]) -> (Vec<Redo>, Version) {
        let (mut all, mut plain) = (Vec::new(), Version::default());
        for burst in changes.split_inclusive(Change::inserts) {
            let targets = Version::from(Vec::from_iter(burst.iter().flat_map(Change::targets)));
            let edits = burst.iter().flat_map(|change| &change.edits);
            let new_text = Version::from_iter(edits.filter(|edit| matches!(edit, Edit::Insert { .. })).map(Edit::span));
            if new_text.is_empty() {
                plain.extend(burst.iter().filter(|change| change.targets().next().is_some()).map(Change::span));
            }
            if !targets.is_empty() {
                all.push(Redo { doc: doc.into(), targets, new_text });
            }
        }
        (all, plain)
    }
}
