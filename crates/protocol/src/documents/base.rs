//! Writing bases: compacting a journal into one, extending one, or replacing one. A base only ever holds what a cut covers.

use super::catalog::BaseInfo;
use super::journal::{self, Journal};
use super::manifest::{Keep, Query};
use super::segments::{Segments, StagedSegment, StoredSegment, WholeRoot};
use super::state::Documents;
use crate::api::Observation;
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Entries, Kind, Store};
use driftline_text::{Document, Version};
use std::collections::BTreeSet;

/// A text has room for a marker for every so many of its bytes before they count as many.
pub(super) const LIVE_BYTES_PER_MARKER: u64 = 8;

impl Documents {
    /// Moves into the base, whose `root` was just loaded, what the document's level covers, and purges it.
    ///
    /// That changes no meaning, so it bypasses the store's log. A crash before the next flush undoes all of it.
    pub fn compact(&mut self, env: &mut Env, doc: DocId, root: Document) {
        let (meta, had_summaries) = (&self.catalog[doc], self.has_summaries(doc));
        let purges = meta.base.purged < self.purge_level(doc).index;
        if meta.base.has_segments() || meta.journal.deleted > many_markers(env, &root) {
            if self.compact_into_segments(env, doc, root).is_err() {
                self.catalog.mark_damaged(env, doc);
            }
        } else {
            self.compact_into_root(env, doc, root);
        }
        if had_summaries {
            self.catalog[doc].measured = None;
        }
        // A view that lacks markers cannot tell which of those have gone.
        if had_summaries || (purges && self.views.get(doc).is_some_and(|view| view.document.is_thin())) {
            self.refresh_view(env, doc);
        }
    }

    fn compact_into_root(&mut self, env: &mut Env, doc: DocId, mut base: Document) {
        let (at, old) = (self.level(doc).clone(), self.catalog[doc].base);
        let mut changed = old.changed;
        let rest = journal::split(&mut env.store, doc, self.me, &at.cut, |_, changes| {
            changes.iter().for_each(|change| change.apply_to(&mut base));
            changed = at.index;
        });
        let purged = self.purge_level(doc).index;
        if changed == old.changed && (old.purged >= purged || old.purged >= changed) {
            return;
        }
        // The base has had every stable edit since its last purge, so sweeping it to the same checkpoint finds nothing.
        if old.purged < purged {
            self.purge_base(env, doc, &mut base);
        }
        let snapshot = self.adopt(env, doc, &base, &at, BaseInfo { at: at.index, changed, purged, ..old });
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.save_unlogged(env, doc, rest);
    }

    fn compact_into_segments(&mut self, env: &mut Env, doc: DocId, root: Document) -> Result<(), Damaged> {
        let (at, purge, old) = (self.level(doc).clone(), self.purge_level(doc).clone(), self.catalog[doc].base);
        let mut segments =
            if old.has_segments() { Segments::load(&mut env.store, doc)? } else { Segments::new(old.changed, None) };
        let mut last = None;
        let rest = journal::split(&mut env.store, doc, self.me, &at.cut, |store, changes| {
            last.replace(StoredSegment::of(&changes, at.index)).iter().for_each(|it| segments.push(it.stage(store)));
        });
        let changed = if last.is_some() { at.index } else { old.changed };
        match last {
            Some(last) => segments.push(StoredSegment { completes: Some(at.clone()), ..last }.stage(&mut env.store)),
            None if old.purged >= purge.index.min(changed) => return Ok(()),
            None => {}
        }
        let info = BaseInfo { at: at.index, changed, purged: purge.index, ..old };
        // A base may have come purged further than this peer has leave for yet.
        let may_discard = purge.index <= self.progress.purged().index;
        let result = self.adopt_segments(env, doc, root, segments, info, may_discard.then_some(&at));
        self.save_unlogged(env, doc, rest);
        result
    }

    /// Adds segments that take the base to checkpoint `at`, and drops what that covers from the journal. The base must
    /// have been compacted to its level, and they must have nothing of that. The caller keeps the cut, and sees to the
    /// view. If this finds the base damaged, it is marked so.
    pub fn extend_base(&mut self, env: &mut Env, doc: DocId, more: Vec<StagedSegment>, at: &Checkpoint) {
        let old = self.catalog[doc].base;
        let segments = match old.has_segments() {
            true => Segments::load(&mut env.store, doc).ok(),
            false => Some(Segments::new(old.changed, Some(self.as_whole_root(doc, self.level(doc))))),
        };
        let Some((root, mut segments)) = self.load_root(env, doc).zip(segments) else {
            more.into_iter().for_each(|segment| segment.discard(&mut env.store));
            return self.catalog.mark_damaged(env, doc);
        };
        more.into_iter().for_each(|segment| segments.push(segment));
        self.catalog.create(&mut env.store, doc);
        self.install_segments(env, doc, root, segments, at, old.purged);
    }

    /// Like [`Documents::replace_base`], for a base that has segments.
    pub fn replace_base_and_segments(
        &mut self,
        env: &mut Env,
        doc: DocId,
        root: Document,
        segments: Segments,
        at: &Checkpoint,
        purged: Index,
    ) {
        Segments::delete(&mut env.store, doc);
        env.store.rearrange(Kind::Base.slot(doc.0), root.snapshot_fast());
        self.catalog.save_as_sound(&mut env.store, doc);
        self.install_segments(env, doc, root, segments, at, purged);
    }

    fn install_segments(
        &mut self,
        env: &mut Env,
        doc: DocId,
        root: Document,
        segments: Segments,
        at: &Checkpoint,
        purged: Index,
    ) {
        let rest = journal::split(&mut env.store, doc, self.me, &at.cut, |_, _| {});
        let info = BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() };
        if self.adopt_segments(env, doc, root, segments, info, None).is_err() {
            self.catalog.mark_damaged(env, doc);
        }
        self.save_unlogged(env, doc, rest);
        env.store.want_flush();
    }

    /// Saves a base of checkpoint `at`, and drops what it covers from the journal. The document is sound afterwards.
    /// The caller keeps the two cuts, and sees to the view.
    pub fn replace_base(&mut self, env: &mut Env, doc: DocId, base: &Document, at: &Checkpoint, purged: Index) {
        let had_parts = self.catalog[doc].journal.has_parts();
        let (entries, journal) = journal::split(&mut env.store, doc, self.me, &at.cut, |_, _| {});
        Segments::delete(&mut env.store, doc);
        let info = BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, base, at, info);
        env.store.put_large(Kind::Base.slot(doc.0), snapshot);
        journal::put(&mut env.store, doc, entries, &journal);
        self.catalog[doc].journal = journal;
        self.catalog.save_as_sound(&mut env.store, doc);
        if had_parts {
            env.store.want_flush();
        }
    }

    /// At a start: deletes the segments, parts and summaries that a crash or damage has left on no list.
    pub fn forget_unlisted(&self, store: &mut Store) {
        let mut listed = BTreeSet::new();
        for doc in store.numbers(Kind::Segments).into_iter().map(DocId) {
            listed.extend(Segments::load(store, doc).iter().flat_map(|segments| segments.manifest.slots()));
        }
        for doc in store.numbers(Kind::JournalParts).into_iter().map(DocId) {
            listed.extend(journal::parts(store, doc).iter().flat_map(|parts| parts.slots()));
        }
        for kind in [Kind::Segment, Kind::JournalPart, Kind::Summary] {
            for slot in store.numbers(kind).into_iter().map(|it| kind.slot(it)).filter(|it| !listed.contains(it)) {
                store.forget(slot);
                store.want_flush();
            }
        }
    }

    /// Adds a document that the fleet is founded with.
    pub fn found(&mut self, env: &mut Env, name: &str, base: &Document, at: Index) {
        let doc = self.catalog.intern(env, name);
        let info = BaseInfo { at, changed: at, purged: at, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, base, &Checkpoint::default(), info);
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.catalog.note_edited(env, doc, env.wall);
        self.catalog.create(&mut env.store, doc);
    }

    /// Brings the catalog in line with a base that is one document, at checkpoint `at`, and returns its snapshot. With many
    /// markers it becomes a root.
    fn adopt(&mut self, env: &mut Env, doc: DocId, base: &Document, at: &Checkpoint, info: BaseInfo) -> Vec<u8> {
        let (snapshot, is_root) = (base.snapshot_fast(), base.markers() > many_markers(env, base));
        let (bytes, live_bytes, markers) = (snapshot.len() as u64, base.live_bytes() as u64, base.markers());
        let oldest_segment = is_root.then_some(info.changed);
        self.catalog.set_base(env.now, doc, BaseInfo { bytes, live_bytes, markers, oldest_segment, ..info });
        if is_root {
            env.counts.bump("base became a root");
            Segments::new(info.changed, Some(self.as_whole_root(doc, at))).save(&mut env.store, doc);
        }
        snapshot
    }

    fn as_whole_root(&self, doc: DocId, at: &Checkpoint) -> WholeRoot {
        WholeRoot { at: at.clone(), purged: self.purge_level(doc).clone() }
    }

    /// Saves `segments`, and brings the catalog in line with them. Given the document's `level`, at which the base must
    /// be, whatever is stable loses its markers.
    fn adopt_segments(
        &mut self,
        env: &mut Env,
        doc: DocId,
        root: Document,
        mut segments: Segments,
        info: BaseInfo,
        level: Option<&Checkpoint>,
    ) -> Result<(), Damaged> {
        env.counts.bump("base with segments");
        if self.catalog[doc].base.at == Index(0) {
            env.store.rearrange(Kind::Base.slot(doc.0), root.snapshot_fast());
        }
        self.catalog.set_base(env.now, doc, BaseInfo { oldest_segment: Some(segments.root_at), ..info });
        let measured = self.settle(env, doc, root, &mut segments, level).and_then(|root| {
            let net = segments.net_change(&mut env.store, &Version::default(), Query::everything(Keep::Named))?;
            Ok((root.clone().with_segment(net).map_err(|_| Damaged)?, root))
        });
        segments.save(&mut env.store, doc);
        let (thin, root) = measured?;
        let markers = thin.markers() + thin.dropped_markers();
        let unstable = markers.saturating_sub(if root.is_thin() { root.markers() } else { 0 });
        if let Some(level) = level.filter(|_| unstable <= many_markers(env, &thin) / 2) {
            env.counts.bump("base is one document again");
            let mut base = segments.whole(&mut env.store, root)?;
            self.purge_base(env, doc, &mut base);
            segments.manifest.slots().chain([Kind::Segments.slot(doc.0)]).for_each(|slot| env.store.forget(slot));
            let snapshot = self.adopt(env, doc, &base, level, info);
            env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
            return Ok(());
        }
        let bytes = segments.iter().map(|segment| segment.bytes).sum::<u64>() + root.heap_bytes() as u64;
        let first = segments.iter().next().filter(|_| is_settled(&root));
        let oldest_segment = Some(first.map_or(segments.root_at, |first| first.at));
        self.catalog[doc].base =
            BaseInfo { bytes, live_bytes: thin.live_bytes() as u64, markers, oldest_segment, ..info };
        Ok(())
    }

    /// Returns the root, with the stable segments in it.
    fn settle(
        &mut self,
        env: &mut Env,
        doc: DocId,
        root: Document,
        segments: &mut Segments,
        level: Option<&Checkpoint>,
    ) -> Result<Document, Damaged> {
        let (Some(level), purge) = (level, self.purge_level(doc)) else { return Ok(root) };
        // In a quiet fleet, checkpoints that are not stable yet have the same cut as the one that is.
        let stable = if purge.cut.includes(&level.cut) { level.index } else { purge.index };
        let count = segments.count_within(stable);
        if segments.root_at > stable || (count == 0 && is_settled(&root)) {
            return Ok(root);
        }
        let root = segments.settle(&mut env.store, root, count)?;
        env.store.rearrange(Kind::Base.slot(doc.0), root.snapshot_fast());
        env.counts.bump("stable segments settled");
        env.effects.observe(|| Observation::Discarded { doc: self.name(doc).clone(), checkpoint: purge.index });
        Ok(root)
    }

    fn purge_base(&self, env: &mut Env, doc: DocId, base: &mut Document) {
        let (markers, purge) = (base.markers(), self.purge_level(doc));
        base.purge(&purge.cut);
        if base.markers() < markers {
            env.effects.observe(|| Observation::Discarded { doc: self.name(doc).clone(), checkpoint: purge.index });
        }
    }

    fn save_unlogged(&mut self, env: &mut Env, doc: DocId, (entries, journal): (Entries, Journal)) {
        self.catalog[doc].journal = journal;
        env.store.rearrange(Kind::Journal.slot(doc.0), entries);
        env.store.rearrange(Kind::Metadata.slot(doc.0), self.catalog[doc].encode());
    }
}

/// Whether a root has no markers of its own left to lose.
fn is_settled(root: &Document) -> bool {
    root.is_thin() || root.markers() == 0
}

/// More markers than this are not kept in one document with this text.
fn many_markers(env: &Env, text: &Document) -> u64 {
    env.thresholds.many_markers.max(text.live_bytes() as u64 / LIVE_BYTES_PER_MARKER)
}
