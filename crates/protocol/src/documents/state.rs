//! The parts of [`Documents`], and the questions that take more than one of them to answer.

use super::catalog::Catalog;
use super::demand::Demand;
use super::holding::Holding;
use super::inventory::Inventory;
use super::preparation::Preparation;
use super::preview::Previews;
use super::progress::Progress;
use super::renumberings::Renumberings;
use super::reorderings::Reorderings;
use super::stability::Stability;
use super::stranded::{Fidelity, Stranded};
use super::streams::Streams;
use super::view::Views;
use crate::change::{DocId, Index};
use crate::config::Thresholds;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::Checkpoint;
use crate::naming::Identity;
use driftline_text::{Span, Version};
use std::collections::BTreeMap;
use std::ops::Deref;

/// The owner of all that a peer keeps in memory about its documents. The texts are in the store.
///
/// Any module may read its [`Parts`]. Only this one can change them, so no caller has to keep two of them in step.
pub struct Documents {
    pub(super) own_changes: super::OwnChanges,
    pub(super) parts: Parts,
    pub(super) preparations: BTreeMap<DocId, Preparation>,
    /// Only the first is under way.
    pub(super) widenings: std::collections::VecDeque<super::widenings::Widening>,
    /// Spares two allocations for each change journalled.
    pub(super) buffers: [Vec<u8>; 2],
}

#[cfg(test)]
impl Documents {
    /// For a test that needs a state which would take long to reach.
    pub fn tamper(&mut self) -> &mut Parts {
        &mut self.parts
    }
}

/// There is no `DerefMut`, on purpose.
impl Deref for Documents {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

/// What can be asked of the [`Documents`] without the store. Other modules only ever get a shared reference.
pub struct Parts {
    /// None until the roster has this peer.
    pub(super) me: Option<PeerId>,
    /// Each document's name and condition.
    pub catalog: Catalog,
    /// The folders that are held.
    pub holding: Holding,
    /// The ids that are held.
    pub inventory: Inventory,
    /// The checkpoints that are read of, held and purged.
    pub progress: Progress,
    /// The checkpoint that is taken for stable.
    pub stability: Stability,
    /// The documents that are in memory.
    pub views: Views,
    /// The documents whose text has come ahead of their markers.
    pub previews: Previews,
    /// The changes that wait to be issued again.
    pub stranded: Stranded,
    /// The ids of this peer's next changes.
    pub streams: Streams,
    /// The ids that claims have changed.
    pub renumberings: Renumberings,
    /// Notices of text that has changed its order.
    pub reorderings: Reorderings,
    /// The documents to fetch and send first.
    pub demand: Demand,
}

impl Parts {
    /// None until the roster has this peer.
    pub fn me(&self) -> Option<PeerId> {
        self.me
    }

    /// Whether this peer wrote these ids.
    pub fn is_ours(&self, ids: Span) -> bool {
        Some(PeerId::author_of(ids.start.stream)) == self.me
    }

    /// See [`Inventory::have`].
    pub fn have(&self) -> &Version {
        self.inventory.have()
    }

    /// What other peers know the document by.
    pub fn identity(&self, doc: DocId) -> &Identity {
        &self.catalog[doc].identity
    }

    /// The newest checkpoint that this document holds in full, markers and all.
    pub fn level(&self, doc: DocId) -> &Checkpoint {
        self.ahead(doc).unwrap_or(self.progress.held())
    }

    /// The document's level, if it has come ahead of the others.
    pub fn ahead(&self, doc: DocId) -> Option<&Checkpoint> {
        let at = self.catalog[doc].own_level();
        (at > self.progress.held().index).then(|| self.progress.cut(at)).flatten()
    }

    /// The newest checkpoint whose edits the fleet's copy shows: the preview's, or else the document's level.
    pub fn shown(&self, doc: DocId) -> &Checkpoint {
        self.previews.at(doc).unwrap_or_else(|| self.level(doc))
    }

    /// The newest checkpoint whose markers this document may lose.
    pub fn purge_level(&self, doc: DocId) -> &Checkpoint {
        let (own, all) = (self.catalog[doc].base.purged, self.progress.purged());
        (own > all.index).then(|| self.progress.cut(own)).flatten().unwrap_or(all)
    }

    /// All that the ledger had killed by this index has been withdrawn, even if this peer is removed. A vote may say no
    /// more (`fresh-votes`).
    pub fn read_in_full(&self) -> Index {
        self.stability.heeded(self.progress.read())
    }

    /// Whether its base is sound, as far as is known, and no preview has come ahead of that.
    pub fn is_whole(&self, doc: DocId) -> bool {
        !self.catalog[doc].is_damaged() && self.previews.get(doc).is_none()
    }

    /// Whether it is whole, and new enough that a change made on it would live.
    pub fn is_current(&self, doc: DocId) -> bool {
        self.is_whole(doc) && self.level(doc).index >= self.stability.stable()
    }

    /// Whether its base is one snapshot, which takes megabytes to load.
    pub fn is_large(&self, doc: DocId, thresholds: &Thresholds) -> bool {
        self.catalog[doc].base.markers > thresholds.many_markers && !self.catalog[doc].has_segments
    }

    /// Whether the fleet's copy has this change, even if a preview hides it.
    pub fn holds(&self, doc: DocId, ids: Span) -> bool {
        self.have().touches(ids) || self.previews.at(doc).or(self.ahead(doc)).is_some_and(|at| at.cut.touches(ids))
    }

    /// Like [`Documents::holds`], for ids that may be of several changes.
    pub fn holds_all(&self, doc: DocId, ids: Span) -> bool {
        let ahead = self.previews.at(doc).or(self.ahead(doc));
        self.have().covers(ids) || ahead.is_some_and(|at| at.cut.covers_with(self.have(), ids))
    }

    /// Whether its old copy, if it has one, can be merged with a shipmate's. Damage leaves too little to go by.
    pub fn can_merge_old_copy(&self, doc: DocId) -> bool {
        self.is_whole(doc) && self.stranded.get(doc).is_none_or(|it| it.provenance.fidelity == Fidelity::Exact)
    }

    /// Whether some of the document's stranded changes were made here.
    pub fn has_stranded_own(&self, doc: DocId) -> bool {
        let is_ours = |stream| Some(PeerId::author_of(stream)) == self.me;
        self.stranded.get(doc).is_some_and(|stranded| stranded.ids.streams().any(is_ours))
    }

    /// Every edit that the fleet's copy of this document shows, among those of other documents.
    pub fn shown_ids(&self, doc: DocId) -> Version {
        let mut ids = self.previews.get(doc).map_or_else(|| self.have().clone(), |it| self.have().without(&it.hidden));
        ids.merge(&self.shown(doc).cut);
        ids
    }

    /// Notes, and tells the checker, that this document may show more than it did.
    pub fn observe_growth(&self, env: &mut Env, doc: DocId) {
        env.effects.observe_growth(doc, self.identity(doc));
    }
}
