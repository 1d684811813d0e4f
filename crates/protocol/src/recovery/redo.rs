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
    /// The changes that only delete share one entry.
    pub fn of(doc: &str, changes: &[Change]) -> Vec<Redo> {
        let (mut deleted, mut all) = (Vec::new(), Vec::new());
        for change in changes.iter().filter(|change| change.targets().next().is_some()) {
            let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
            match Version::from_iter(inserts.map(Edit::span)) {
                new_text if new_text.is_empty() => deleted.extend(change.targets()),
                new_text => {
                    all.push(Redo { doc: doc.into(), targets: Vec::from_iter(change.targets()).into(), new_text })
                }
            }
        }
        if !deleted.is_empty() {
            all.push(Redo { doc: doc.into(), targets: deleted.into(), new_text: Version::default() });
        }
        all
    }
}
