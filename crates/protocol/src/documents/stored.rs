//! Reading a document's base and journal. This is where a damaged base is noticed, and each `None` here means that.

use super::catalog::{Catalog, Condition};
use super::journal;
use super::manifest::{Keep, Query};
use super::segments::Segments;
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Kind, Slot, Store};
use driftline_text::{Document, Segment, Version};
use std::borrow::Cow;

/// One document as the store has it, without whatever may be shown in its place.
pub struct Stored<'a> {
    pub(super) env: &'a mut Env,
    pub(super) catalog: &'a mut Catalog,
    pub(super) doc: DocId,
}

impl Stored<'_> {
    /// Base and journal, with only those of the journal's changes that are `within` a version, if one is given.
    pub fn copy(&mut self, within: Option<&Version>, keep: Keep) -> Option<Document> {
        if self.catalog[self.doc].condition() == Condition::Incomplete {
            None
        } else {
            self.copy_as_it_is(within, keep)
        }
    }

    /// The same, even if the document is incomplete.
    pub fn copy_as_it_is(&mut self, within: Option<&Version>, keep: Keep) -> Option<Document> {
        let (mut copy, meta) = (self.root_as_it_is()?, &self.catalog[self.doc]);
        if meta.has_summaries() && !matches!(keep, Keep::All) {
            let copy = copy.with_segment(self.beyond_root(Query { keep, known: None, within })?);
            return copy.inspect_err(|_| self.catalog.mark_damaged(self.env, self.doc)).ok();
        } else if meta.base.has_segments() {
            copy = self.segments(|store, segments| segments.whole(store, copy))?;
        }
        let is_wanted = |span| within.is_none_or(|within| within.covers(span));
        journal::for_each(&mut self.env.store, self.doc, is_wanted, |change| change.apply_to(&mut copy));
        Some(copy)
    }

    /// The base, with the journal's changes up to `at`.
    pub fn copy_at(&mut self, at: &Checkpoint, keep: Keep) -> Option<Document> {
        if at.index == Index(0) { Some(Document::new()) } else { self.copy(Some(&at.cut), keep) }
    }

    /// The net change of all that is not `known`, up to `at` if there is one. `known` must have all of the base's root.
    ///
    /// It is thin only if the document has summaries, and never of its newest changes.
    pub fn net_change(&mut self, known: &Version, at: Option<&Checkpoint>, keep: Keep) -> Option<Segment> {
        self.beyond_root(Query { keep, known: Some(known), within: at.map(|at| &*at.cut) })
    }

    fn beyond_root(&mut self, query: Query) -> Option<Segment> {
        let newer = journal::net_change(&mut self.env.store, self.doc, query);
        if !self.catalog[self.doc].base.has_segments() {
            return Some(newer);
        }
        Some(self.segments(|store, segments| segments.net_change(store, &newer.anchors(), query))?.then(newer))
    }

    /// The characters that a peer is likely to have seen while the document was at checkpoint `at` there, but for those
    /// of the root: what was live before the next segment or part, and all of that. It decides only what things cost.
    pub fn seen_at(&mut self, at: Index) -> Version {
        let in_base = |store: &mut Store, segments: &mut Segments| {
            if at < segments.root_at {
                return Ok((Version::default(), Some(Version::default())));
            }
            let (held, before) = (segments.count_within(at), segments.net_change_within(store, at)?);
            Ok((before.live(), (held < segments.count()).then(|| segments.manifest.ids(store, held)).transpose()?))
        };
        let has_segments = self.catalog[self.doc].base.has_segments();
        let (mut seen, next) = has_segments.then(|| self.segments(in_base)).flatten().unwrap_or_default();
        let in_journal = || Some(journal::parts(&mut self.env.store, self.doc).ok()?.parts().first()?.info.ids.clone());
        seen.merge(&next.or_else(in_journal).unwrap_or_default());
        seen
    }

    /// The ids of the segments within checkpoint `at`, but for the characters that were live after them.
    pub fn gone_by(&mut self, at: Index) -> Option<Version> {
        let net = self.segments(|store, segments| segments.net_change_within(store, at))?;
        Some(net.ids().without(&net.live()))
    }

    /// All of the base, unless it has segments.
    pub fn root(&mut self) -> Option<Document> {
        if self.catalog[self.doc].condition() == Condition::Incomplete { None } else { self.root_as_it_is() }
    }

    fn root_as_it_is(&mut self) -> Option<Document> {
        match self.catalog[self.doc].base.at {
            Index(0) => Some(Document::new()),
            _ => self.read_root(|bytes| Document::from_own_snapshot(bytes).ok()),
        }
    }

    /// The root's snapshot as it lies on disk.
    pub fn root_image(&mut self) -> Option<Vec<u8>> {
        match self.catalog[self.doc].base.at {
            Index(0) => Some(Document::new().snapshot_fast()),
            _ => self.read_root(|bytes| Some(bytes.into_owned())),
        }
    }

    fn read_root<T>(&mut self, read: impl FnOnce(Cow<[u8]>) -> Option<T>) -> Option<T> {
        let root = self.env.store.try_read(Kind::Base.slot(self.doc.0)).ok().flatten().and_then(read);
        if root.is_none() {
            self.catalog.mark_damaged(self.env, self.doc);
        }
        root
    }

    /// For a base that has segments. It counts as damaged if `read` fails.
    pub fn segments<T>(&mut self, read: impl FnOnce(&mut Store, &mut Segments) -> Result<T, Damaged>) -> Option<T> {
        let result = Segments::load(&mut self.env.store, self.doc).and_then(|mut segments| {
            let result = read(&mut self.env.store, &mut segments);
            segments.close(&mut self.env.store, self.doc);
            result
        });
        result.inspect_err(|_| self.catalog.mark_damaged(self.env, self.doc)).ok()
    }

    /// The store has found this slot damaged. If the base needs it, that is marked so.
    pub fn check(&mut self, slot: Slot) {
        if slot == Kind::Base.slot(self.doc.0) {
            self.read_root(|_| Some(()));
        } else if slot.kind != Kind::Base && self.catalog[self.doc].base.has_segments() {
            self.segments(|store, segments| match segments.manifest.slots().any(|it| it == slot) {
                true => store.try_read(slot).map(drop),
                false => Ok(()),
            });
        }
    }
}
