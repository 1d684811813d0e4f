//! Writing a base: compacting a journal into it, extending it, or replacing it. A base only ever holds what a cut covers.

use super::catalog::BaseInfo;
use super::journal::{self, Journal};
use super::manifest::{Keep, Query};
use super::segments::{Compacted, Segments, WholeRoot};
use super::state::Documents;
use crate::api::Observation;
use crate::change::{DocId, Index};
use crate::config::Thresholds;
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Entries, Kind};
use driftline_text::{Document, Version};

/// All that can be done to one document's base. If any of it finds the base damaged, that is marked so.
pub struct BaseWriter<'a> {
    env: &'a mut Env,
    documents: &'a mut Documents,
    doc: DocId,
}

/// What is left of a journal: its newest changes, which are yet to be written, and the sums of all.
type Rest = (Entries, Journal);

impl<'a> BaseWriter<'a> {
    /// For a document that has a number.
    pub fn new(env: &'a mut Env, documents: &'a mut Documents, doc: DocId) -> BaseWriter<'a> {
        BaseWriter { env, documents, doc }
    }

    /// Adds a document that the fleet is founded with.
    pub fn found(env: &mut Env, documents: &mut Documents, name: &str, base: &Document, at: Index) {
        let doc = documents.catalog.intern(env, name);
        let info = BaseInfo { at, changed: at, purged: at, ..BaseInfo::default() };
        let snapshot = BaseWriter::new(env, documents, doc).adopt(base, &Checkpoint::default(), info);
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        documents.catalog.note_edited(env, doc, env.wall);
        documents.catalog.create(&mut env.store, doc);
    }

    /// Moves into the base, whose `root` was just loaded, what the document's level covers, and purges it.
    ///
    /// That changes no meaning, so it bypasses the store's log. A crash before the next flush undoes all of it.
    pub fn compact(mut self, root: Document) {
        let (doc, meta) = (self.doc, &self.documents.catalog[self.doc]);
        let (had_summaries, purges) = (meta.has_summaries(), meta.base.purged < self.purge_level().index);
        if self.needs_segments() {
            let result = self.compact_into_segments(root);
            self.check(result);
        } else {
            self.compact_into_root(root);
        }
        // What was made from summaries has not been purged, and a thin view cannot tell which of its markers have gone.
        let is_thin = self.documents.views.get(doc).is_some_and(|view| view.document.is_thin());
        if (purges && (had_summaries || is_thin)) || (had_summaries && !self.documents.catalog[doc].has_summaries()) {
            self.documents.catalog[doc].measured = None;
            self.documents.refresh_view(self.env, doc);
        }
    }

    /// Does one part's worth of a compaction that has several to do, and says whether it did.
    ///
    /// The base then has only some of what the level covers. So its checkpoint stays the old one, until
    /// [`BaseWriter::compact`] has done the rest.
    pub fn compact_oldest_part(mut self) -> bool {
        let (at, old) = (self.documents.level(self.doc).clone(), self.info());
        let parts = journal::parts(&mut self.env.store, self.doc).unwrap_or_default();
        let is_covered = |ids| Query { within: Some(&at.cut), ..Query::everything(Keep::Named) }.takes_all(ids);
        let [oldest, next, ..] = parts.parts() else { return false };
        if !self.needs_segments() || !is_covered(&oldest.info.ids) || !is_covered(&next.info.ids) {
            return false;
        }
        let result = self.segments().and_then(|mut segments| {
            let root = self.documents.stored(self.env, self.doc).root().ok_or(Damaged)?;
            let rest = self.split_into(&mut segments, &oldest.info.ids, at.index, None).0;
            self.env.counts.bump("one part of many compacted");
            self.adopt_segments(root, segments, BaseInfo { changed: at.index, ..old }, rest, None)
        });
        self.check(result)
    }

    /// Adds segments that take the base to checkpoint `at`, and drops what that covers from the journal. The base must
    /// have been compacted to its level, and they must have nothing of that. The caller keeps the cut, and sees to the view.
    pub fn extend(mut self, more: Segments, at: &Checkpoint) {
        let root = self.documents.stored(self.env, self.doc).root();
        let Some((root, mut segments)) = root.zip(self.segments().ok()) else {
            more.discard(&mut self.env.store);
            return self.documents.catalog.mark_damaged(self.env, self.doc);
        };
        if !self.info().has_segments() {
            segments.whole_root = Some(self.as_whole_root(self.documents.level(self.doc)));
        }
        segments.append(more);
        self.documents.catalog.create(&mut self.env.store, self.doc);
        self.install_segments(root, segments, at, self.info().purged);
    }

    /// Saves a base of checkpoint `at`, and drops what it covers from the journal. The document is sound afterwards.
    /// The caller keeps the two cuts, and sees to the view.
    pub fn replace(mut self, base: &Document, at: &Checkpoint, purged: Index) {
        let (doc, had_parts) = (self.doc, self.documents.catalog[self.doc].journal.has_parts());
        let (entries, journal) = self.drop_from_journal(at);
        Segments::delete(&mut self.env.store, doc);
        let snapshot =
            self.adopt(base, at, BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() });
        let store = &mut self.env.store;
        store.put_large(Kind::Base.slot(doc.0), snapshot);
        journal::put(store, doc, entries, &journal);
        self.documents.catalog[doc].journal = journal;
        self.documents.catalog.save_as_sound(store, doc);
        if had_parts {
            store.want_flush();
        }
    }

    /// Like [`BaseWriter::replace`], for a base that has segments.
    pub fn replace_with_segments(mut self, root: Document, segments: Segments, at: &Checkpoint, purged: Index) {
        Segments::delete(&mut self.env.store, self.doc);
        self.save_root(&root);
        self.documents.catalog.save_as_sound(&mut self.env.store, self.doc);
        self.install_segments(root, segments, at, purged);
    }
}

/// A base that is one document.
impl BaseWriter<'_> {
    fn compact_into_root(&mut self, mut base: Document) {
        let (at, old) = (self.documents.level(self.doc).clone(), self.info());
        let mut changed = old.changed;
        let rest = journal::split(&mut self.env.store, self.doc, self.documents.me, &at.cut, |_, changes| {
            changes.iter().for_each(|change| change.apply_to(&mut base));
            changed = at.index;
        });
        let purged = self.purge_level().index;
        if changed == old.changed && (old.purged >= purged || old.purged >= changed) {
            return;
        }
        // The base has had every stable edit since its last purge, so sweeping it to the same checkpoint finds nothing.
        if old.purged < purged {
            self.purge(&mut base);
        }
        let snapshot = self.adopt(&base, &at, BaseInfo { at: at.index, changed, purged, ..old });
        self.env.store.rearrange(Kind::Base.slot(self.doc.0), snapshot);
        self.save_unlogged(rest);
    }

    fn purge(&mut self, base: &mut Document) {
        let markers = base.markers();
        base.purge(&self.purge_level().cut);
        if base.markers() < markers {
            self.observe_discard();
        }
    }

    /// Brings the catalog in line with a base at checkpoint `at`, and returns its snapshot. With many markers it becomes a root.
    fn adopt(&mut self, base: &Document, at: &Checkpoint, info: BaseInfo) -> Vec<u8> {
        let (snapshot, live_bytes, markers) = (base.snapshot_fast(), base.live_bytes() as u64, base.markers());
        let oldest_segment = (markers > self.many_markers(live_bytes)).then_some(Index(0));
        let info = BaseInfo { bytes: snapshot.len() as u64, live_bytes, markers, oldest_segment, ..info };
        self.documents.catalog.set_base(self.env.now, self.doc, info);
        if info.has_segments() {
            self.env.counts.bump("base became a root");
            Segments::new(info.changed, Some(self.as_whole_root(at))).save(&mut self.env.store, self.doc);
        }
        snapshot
    }

    fn as_whole_root(&self, at: &Checkpoint) -> WholeRoot {
        WholeRoot { at: at.clone(), purged: self.purge_level().clone() }
    }
}

/// A base that is a root and segments.
impl BaseWriter<'_> {
    fn needs_segments(&self) -> bool {
        let meta = &self.documents.catalog[self.doc];
        meta.base.has_segments() || meta.journal.deleted > self.many_markers(meta.base.live_bytes)
    }

    fn segments(&mut self) -> Result<Segments, Damaged> {
        match self.info() {
            info if info.has_segments() => Segments::load(&mut self.env.store, self.doc),
            info => Ok(Segments::new(info.changed, None)),
        }
    }

    fn compact_into_segments(&mut self, root: Document) -> Result<(), Damaged> {
        let (at, purged, old) = (self.documents.level(self.doc).clone(), self.purge_level().index, self.info());
        let mut segments = self.segments()?;
        let (rest, has_grown) = self.split_into(&mut segments, &at.cut, at.index, Some(&at));
        if !has_grown && old.purged >= purged.min(old.changed) {
            return Ok(());
        }
        let info = BaseInfo { at: at.index, changed: if has_grown { at.index } else { old.changed }, purged, ..old };
        // A base may have come purged further than this peer has leave for yet.
        let may_discard = purged <= self.documents.progress.purged().index;
        self.adopt_segments(root, segments, info, rest, may_discard.then_some(&at))
    }

    /// Makes segments of the journal's changes in `ids`, which checkpoint `at` covers. Says too whether there were any.
    fn split_into(
        &mut self,
        segments: &mut Segments,
        ids: &Version,
        at: Index,
        completes: Option<&Checkpoint>,
    ) -> (Rest, bool) {
        let (store, mut last) = (&mut self.env.store, None);
        let rest = journal::split(store, self.doc, self.documents.me, ids, |store, changes| {
            if let Some(earlier) = last.replace(Compacted::of(&changes, at)) {
                segments.push_new(store, earlier, None);
            }
        });
        (rest, last.map(|last| segments.push_new(store, last, completes.cloned())).is_some())
    }

    fn install_segments(&mut self, root: Document, segments: Segments, at: &Checkpoint, purged: Index) {
        let (rest, info) = (self.drop_from_journal(at), BaseInfo::default());
        let info = BaseInfo { at: at.index, changed: at.index, purged, ..info };
        let result = self.adopt_segments(root, segments, info, rest, None);
        self.check(result);
        self.env.store.want_flush();
    }

    /// Saves `segments` with the `rest` of the journal. Given the document's `level`, at which the base must be, whatever
    /// is stable loses its markers.
    fn adopt_segments(
        &mut self,
        root: Document,
        mut segments: Segments,
        info: BaseInfo,
        rest: Rest,
        level: Option<&Checkpoint>,
    ) -> Result<(), Damaged> {
        self.env.counts.bump("base with segments");
        if self.info().at == Index(0) {
            self.save_root(&root);
        }
        let info = BaseInfo { oldest_segment: Some(segments.root_at), ..info };
        self.documents.catalog.set_base(self.env.now, self.doc, info);
        let result = self.settle(root, &mut segments, level).and_then(|root| self.measure(root, &mut segments));
        segments.save(&mut self.env.store, self.doc);
        let result = result.and_then(|root| level.map_or(Ok(()), |level| self.rejoin(root, segments, level)));
        self.save_unlogged(rest);
        result
    }

    /// Returns the root, with the stable segments in it.
    fn settle(
        &mut self,
        root: Document,
        segments: &mut Segments,
        level: Option<&Checkpoint>,
    ) -> Result<Document, Damaged> {
        let (Some(level), purge) = (level, self.purge_level()) else { return Ok(root) };
        // In a quiet fleet, checkpoints that are not stable yet have the same cut as the one that is.
        let stable = if purge.cut.includes(&level.cut) { level.index } else { purge.index };
        let count = segments.count_within(stable);
        if segments.root_at > stable {
            return Ok(self.purge_root(root, segments));
        } else if count == 0 && is_settled(&root) {
            return Ok(root);
        }
        let root = segments.settle(&mut self.env.store, root, count)?;
        self.save_root(&root);
        self.env.counts.bump("stable segments settled");
        self.observe_discard();
        Ok(root)
    }

    /// A root may span days, and its first markers need not wait until its last are stable. Unless a segment has edits from
    /// before the stable checkpoint, it is purged just as it would have been before it had any segments.
    fn purge_root(&mut self, mut root: Document, segments: &mut Segments) -> Document {
        let (stable, markers) = (self.purge_level().clone(), root.markers());
        if is_settled(&root) || segments.iter().any(|segment| segment.basis < stable.index) {
            return root;
        }
        self.purge(&mut root);
        segments.whole_root.iter_mut().for_each(|whole| whole.purged = stable.clone());
        self.save_root(&root);
        self.env.counts.add("markers purged from a root", markers - root.markers());
        root
    }

    /// Brings the catalog's sizes in line. That makes the newest summaries too. Gives the root back.
    fn measure(&mut self, root: Document, segments: &mut Segments) -> Result<Document, Damaged> {
        let net = segments.net_change(&mut self.env.store, &Version::default(), Query::everything(Keep::Named))?;
        let (thin, info) =
            (root.clone().with_segment(net).map_err(|_| Damaged)?, &mut self.documents.catalog[self.doc].base);
        (info.live_bytes, info.markers) = (thin.live_bytes() as u64, thin.markers() + thin.dropped_markers());
        info.bytes = segments.iter().map(|segment| segment.bytes).sum::<u64>() + root.heap_bytes() as u64;
        let first = segments.iter().next().map_or(segments.root_at, |first| first.at);
        info.oldest_segment = Some(if is_settled(&root) { first } else { Index(0) });
        Ok(root)
    }

    /// Makes the base one document again, if it has few enough markers.
    fn rejoin(&mut self, root: Document, mut segments: Segments, level: &Checkpoint) -> Result<(), Damaged> {
        let (info, stable_markers) = (self.info(), if root.is_thin() { root.markers() } else { 0 });
        if info.markers.saturating_sub(stable_markers) > self.many_markers(info.live_bytes) / 2 {
            return Ok(());
        }
        self.env.counts.bump("base is one document again");
        let mut base = segments.whole(&mut self.env.store, root)?;
        self.purge(&mut base);
        segments.manifest.slots().chain([Kind::Segments.slot(self.doc.0)]).for_each(|slot| self.env.store.forget(slot));
        let snapshot = self.adopt(&base, level, info);
        self.env.store.rearrange(Kind::Base.slot(self.doc.0), snapshot);
        Ok(())
    }

    fn save_root(&mut self, root: &Document) {
        self.env.store.rearrange(Kind::Base.slot(self.doc.0), root.snapshot_fast());
    }
}

/// Either kind.
impl BaseWriter<'_> {
    fn info(&self) -> BaseInfo {
        self.documents.catalog[self.doc].base
    }

    fn purge_level(&self) -> &Checkpoint {
        self.documents.purge_level(self.doc)
    }

    /// More markers than this are not kept in one document with so much text.
    fn many_markers(&self, live_bytes: u64) -> u64 {
        Thresholds::for_text(self.env.thresholds.many_markers, live_bytes)
    }

    fn drop_from_journal(&mut self, at: &Checkpoint) -> Rest {
        journal::split(&mut self.env.store, self.doc, self.documents.me, &at.cut, |_, _| {})
    }

    fn save_unlogged(&mut self, (entries, journal): Rest) {
        let meta = &mut self.documents.catalog[self.doc];
        meta.journal = journal;
        self.env.store.rearrange(Kind::Journal.slot(self.doc.0), entries);
        self.env.store.rearrange(Kind::Metadata.slot(self.doc.0), meta.encode());
    }

    fn observe_discard(&mut self) {
        let (doc, checkpoint) = (self.documents.name(self.doc), self.documents.purge_level(self.doc).index);
        self.env.effects.observe(|| Observation::Discarded { doc: doc.clone(), checkpoint });
    }

    /// Returns whether all went well.
    fn check(&mut self, result: Result<(), Damaged>) -> bool {
        result.inspect_err(|_| self.documents.catalog.mark_damaged(self.env, self.doc)).is_ok()
    }
}

/// Whether a root has no markers of its own left to lose.
fn is_settled(root: &Document) -> bool {
    root.is_thin() || root.markers() == 0
}
