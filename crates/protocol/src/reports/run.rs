//! The present run, and the edits that it has called "not saved".
//!
//! That answer rests on the disk being the one that the earlier run left. Two histories break that without a sign: the
//! disk has been rolled back, or a backup has a commit that the disk has lost. In both, the first try may yet come back
//! beside the one that was sent again. No peer can prevent that, so it keeps what it takes to report it.

use crate::api::RunId;
use crate::change::DocId;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Span, Version};
use rustc_hash::{FxBuildHasher, FxHashSet};
use std::hash::BuildHasher;

/// The document and the ids of each edit that was saved after it had been called "not saved".
const RESENT: Slot = Kind::EarlierLives.slot(7);
/// A client sends an edit again at once or never, so beyond this many the earlier ones are forgotten.
const MOST_DENIALS: usize = 4096;

/// See [`RunId`].
pub struct Run {
    /// Clients name it in their requests.
    pub id: RunId,
    /// A hash of the document and the client's id, for each edit that was called "not saved".
    denials: FxHashSet<u64>,
    /// Spares a read for each of the many edits that an old disk gets back.
    may_have_resent: bool,
}

impl Run {
    pub(super) fn begin(store: &mut Store, id: RunId) -> Run {
        let _costs_only_a_warning = store.close_holes(RESENT);
        Run { id, denials: FxHashSet::default(), may_have_resent: true }
    }

    /// A client has been told that no earlier run saved its edit.
    pub fn note_denial(&mut self, doc: DocId, id: &str) {
        if self.denials.len() == MOST_DENIALS {
            self.denials.clear();
        }
        self.denials.insert(FxBuildHasher.hash_one((doc, id)));
    }

    /// For an edit that has just been saved under `ids`. Returns whether it was sent again after a denial.
    pub fn note_saved(&mut self, store: &mut Store, doc: DocId, name: &str, id: &str, ids: Span) -> bool {
        let is_resent = !self.denials.is_empty() && self.denials.remove(&FxBuildHasher.hash_one((doc, id)));
        if is_resent {
            store.push(RESENT, &(name, ids));
            self.may_have_resent = true;
        }
        is_resent
    }

    /// Those edits, each once.
    pub(super) fn take_resent(&mut self, store: &mut Store) -> Vec<(String, Span)> {
        let resent = if std::mem::take(&mut self.may_have_resent) { store.load_all(RESENT) } else { Vec::new() };
        if !resent.is_empty() {
            store.delete(RESENT);
        }
        resent
    }

    /// Forgets them once all are `stable`. Every member has been in contact since, and none has brought a first try back.
    pub(super) fn expire(&mut self, store: &mut Store, stable: &Version) {
        if self.may_have_resent && store.load_all::<(String, Span)>(RESENT).iter().all(|(_, ids)| stable.covers(*ids)) {
            self.take_resent(store);
        }
    }
}
