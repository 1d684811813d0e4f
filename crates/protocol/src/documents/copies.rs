//! Loading a document from the store. This is where a damaged base is noticed, and each `None` here means that.

use super::catalog::Condition;
use super::manifest::{Keep, Query};
use super::segments::Segments;
use super::state::Documents;
use super::{journal, preview, stranded};
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Kind, Slot, Store};
use driftline_text::{Document, Segment, Version};
use std::borrow::Cow;

/// How many segments or parts a peer may have seen some of, beyond the checkpoint that it held.
const PARTS_SEEN: usize = 2;

impl Documents {
    /// What this peer's user sees. It may be thin.
    pub fn visible_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.shows_old_copy(doc) {
            self.stranded[doc].is_fit_to_show(env).then(|| stranded::old_copy(&mut env.store, doc))
        } else if self.leads.get(doc).is_some() {
            Some(self.leads.copy(&mut env.store, doc))
        } else {
            self.copy(env, doc, Keep::Named)
        }
    }

    /// [`Documents::copy`], with the markers that bear on the document's stranded changes.
    pub fn fleet_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        self.fleet_copy_for(env, doc, &[])
    }

    /// The same, and with those that bear on these `changes`: what they inserted, and what they name.
    pub fn fleet_copy_for(&mut self, env: &mut Env, doc: DocId, changes: &[Change]) -> Option<Document> {
        let keep = self.bearing_on(env, doc, changes);
        self.copy(env, doc, if keep.is_empty() { Keep::Named } else { Keep::Also(&keep) })
    }

    /// The same, even if the document is incomplete. None if the base cannot be read.
    pub fn readable_copy_for(&mut self, env: &mut Env, doc: DocId, changes: &[Change]) -> Option<Document> {
        if self.previews.get(doc).is_some() {
            return self.copy(env, doc, Keep::Named);
        }
        let (mut root, keep) = (self.load_root_as_it_is(env, doc)?, self.bearing_on(env, doc, changes));
        if self.has_summaries(doc) {
            return self.thin_copy(env, doc, root, Query::everything(Keep::Also(&keep)));
        }
        journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut root));
        Some(root)
    }

    fn bearing_on(&self, env: &mut Env, doc: DocId, changes: &[Change]) -> Version {
        if !self.has_summaries(doc) {
            return Version::default();
        }
        // Damage to those is found elsewhere.
        let stranded = Vec::from_iter(env.store.load_each::<Change>(Kind::Stranded.slot(doc.0)).into_iter().flatten());
        let edits = changes.iter().chain(&stranded).flat_map(|change| &change.edits);
        Vec::from_iter(edits.flat_map(|edit| edit.names().chain([edit.span()]))).into()
    }

    /// What the rest of the fleet sees, as far as it has come here: base or preview, with the journal.
    pub fn copy(&mut self, env: &mut Env, doc: DocId, keep: Keep) -> Option<Document> {
        let base = match self.previews.get(doc) {
            Some(_) => preview::load(&mut env.store, doc),
            None if self.has_summaries(doc) && !matches!(keep, Keep::All) => {
                let root = self.load_root(env, doc)?;
                return self.thin_copy(env, doc, root, Query::everything(keep));
            }
            None => self.load_base(env, doc)?,
        };
        Some(self.with_journal(env, doc, base))
    }

    /// The base, with the journal's changes up to `at`.
    pub fn copy_at(&mut self, env: &mut Env, doc: DocId, at: &Checkpoint, keep: Keep) -> Option<Document> {
        if at.index == Index(0) {
            return Some(Document::new());
        } else if self.has_summaries(doc) && !matches!(keep, Keep::All) {
            let root = self.load_root(env, doc)?;
            return self.thin_copy(env, doc, root, Query { keep, known: None, within: Some(&at.cut) });
        }
        let mut copy = self.load_base(env, doc)?;
        journal::for_each(&mut env.store, doc, |span| at.cut.covers(span), |change| change.apply_to(&mut copy));
        Some(copy)
    }

    fn thin_copy(&mut self, env: &mut Env, doc: DocId, root: Document, query: Query) -> Option<Document> {
        let copy = root.with_segment(self.beyond_root(env, doc, query)?);
        copy.inspect_err(|_| self.catalog.mark_damaged(env, doc)).ok()
    }

    /// The net change of all that is not `known`, up to `at` if there is one. `known` must have all of the base's root.
    ///
    /// It is thin only if the document [has summaries](Documents::has_summaries), and never of its newest changes.
    pub fn net_change(
        &mut self,
        env: &mut Env,
        doc: DocId,
        known: &Version,
        at: Option<&Checkpoint>,
        keep: Keep,
    ) -> Option<Segment> {
        self.beyond_root(env, doc, Query { keep, known: Some(known), within: at.map(|at| &*at.cut) })
    }

    fn beyond_root(&mut self, env: &mut Env, doc: DocId, query: Query) -> Option<Segment> {
        let newer = journal::net_change(&mut env.store, doc, query);
        if !self.has_segments(doc) {
            return Some(newer);
        }
        let older = self.read_segments(env, doc, |store, segments| segments.net_change(store, &newer.anchors(), query));
        Some(older?.then(newer))
    }

    /// The characters that a peer is likely to have seen while the document was at checkpoint `at` there, but for those
    /// of the root. It decides only what things cost.
    pub fn seen_at(&mut self, env: &mut Env, doc: DocId, at: Index) -> Version {
        let (mut seen, mut parts_left) = (Version::default(), PARTS_SEEN);
        if self.has_segments(doc) {
            self.read_segments(env, doc, |store, segments| {
                let (held, nothing) = (segments.count_within(at), Version::default());
                seen = segments
                    .manifest
                    .net_change(store, 0..held, &nothing, Query::everything(Keep::Also(&nothing)))?
                    .live();
                for next in (held..segments.count()).take(PARTS_SEEN) {
                    seen.merge(&segments.manifest.ids(store, next)?);
                    parts_left -= 1;
                }
                Ok(())
            });
        }
        let parts = journal::parts(&mut env.store, doc).unwrap_or_default();
        parts.parts().iter().take(parts_left).for_each(|part| seen.merge(&part.info.ids));
        seen
    }

    /// Applies the journal to the document's preview, if it has one, and notes what that hides. Or else to its base.
    pub(super) fn with_journal(&mut self, env: &mut Env, doc: DocId, mut document: Document) -> Document {
        if let Some(preview) = self.previews.get_mut(doc) {
            (document, preview.hidden) = preview::with_journal(&mut env.store, doc, document, &preview.at);
            return document;
        }
        journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut document));
        let (meta, purge) = (&self.catalog[doc], self.purge_level(doc));
        // A segment keeps its stable markers until all of it is stable.
        if meta.base.has_segments() || (meta.base.purged < purge.index && !meta.is_clean()) {
            document.purge(&purge.cut);
        }
        document
    }

    /// Without the journal, and with every marker.
    pub fn load_base(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        let root = self.load_root(env, doc)?;
        if self.has_segments(doc) {
            self.read_segments(env, doc, |store, it| it.whole(store, root))
        } else {
            Some(root)
        }
    }

    /// All of the base, unless it has segments.
    pub fn load_root(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.catalog[doc].condition() == Condition::Incomplete { None } else { self.load_root_as_it_is(env, doc) }
    }

    fn load_root_as_it_is(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.catalog[doc].base.at == Index(0) {
            return Some(Document::new());
        }
        self.read_root(env, doc, |bytes| Document::from_own_snapshot(bytes).ok())
    }

    /// The root's snapshot as it lies on disk.
    pub fn root_image(&mut self, env: &mut Env, doc: DocId) -> Option<Vec<u8>> {
        match self.catalog[doc].base.at {
            Index(0) => Some(Document::new().snapshot_fast()),
            _ => self.read_root(env, doc, |bytes| Some(bytes.into_owned())),
        }
    }

    /// Hands `read` the root's snapshot. The base counts as damaged if that returns None.
    pub fn read_root<T>(&mut self, env: &mut Env, doc: DocId, read: impl FnOnce(Cow<[u8]>) -> Option<T>) -> Option<T> {
        let root = env.store.try_read(Kind::Base.slot(doc.0)).ok().flatten().and_then(read);
        if root.is_none() {
            self.catalog.mark_damaged(env, doc);
        }
        root
    }

    /// The store has found this slot damaged. If a base needs it, that is marked so.
    pub fn check_segments(&mut self, env: &mut Env, slot: Slot) {
        for doc in Vec::from_iter(self.catalog.docs_where(|meta| meta.base.has_segments())) {
            self.read_segments(env, doc, |store, segments| match segments.manifest.slots().any(|it| it == slot) {
                true => store.try_read(slot).map(drop),
                false => Ok(()),
            });
        }
    }

    /// For a base that has segments. It counts as damaged if `read` fails.
    pub fn read_segments<T>(
        &mut self,
        env: &mut Env,
        doc: DocId,
        read: impl FnOnce(&mut Store, &mut Segments) -> Result<T, Damaged>,
    ) -> Option<T> {
        let result = Segments::load(&mut env.store, doc).and_then(|mut segments| {
            let result = read(&mut env.store, &mut segments);
            segments.close(&mut env.store, doc);
            result
        });
        result.inspect_err(|_| self.catalog.mark_damaged(env, doc)).ok()
    }
}
