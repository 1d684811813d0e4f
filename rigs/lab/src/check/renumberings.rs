//! The checker knows each edit by its first ids. One that has moved to another stream is only another version of it.

use driftline_protocol::change::Change;
use driftline_text::{Id, Renumbering, Version};
use std::borrow::Cow;

/// What undoes each renumbering that one peer has read, oldest first.
#[derive(Default)]
pub struct Renumberings(Vec<Renumbering>);

impl Renumberings {
    /// A peer reads them all again at each start.
    pub fn note(&mut self, renumbering: &Renumbering) {
        let inverse = renumbering.inverse();
        if !self.0.contains(&inverse) {
            self.0.push(inverse);
        }
    }

    pub fn first_ids<'a>(&self, ids: &'a Version) -> Cow<'a, Version> {
        self.0.iter().rfold(Cow::Borrowed(ids), |ids, inverse| Cow::Owned(inverse.version(&ids)))
    }

    pub fn first_id(&self, id: Id) -> Id {
        self.0.iter().rfold(id, |id, inverse| inverse.id(id))
    }

    pub fn under_first_ids(&self, change: &Change) -> Change {
        let mut change = change.clone();
        self.0.iter().rev().for_each(|inverse| change.edits.iter_mut().for_each(|edit| inverse.edit(edit)));
        change
    }
}
