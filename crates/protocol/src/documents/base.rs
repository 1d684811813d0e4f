//! Writing bases: compacting a journal into one, or replacing one. A base only ever holds what a cut covers.

use super::catalog::BaseInfo;
use super::chapters;
use super::display::refresh_view;
use super::journal;
use super::packing::{pack, snapshot_of};
use super::segments::delete_unlisted;
use super::state::Documents;
use super::view::View;
use crate::api::Observation;
use crate::change::{DocId, Index};
use crate::chronicle::Work;
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::naming::Identity;
use crate::store::{Kind, Store};
use driftline_text::Document;
use std::borrow::Cow;

/// A compaction and its chapter of history together take up to so many times the document's text in memory.
const MEMORY_PER_BYTE: u64 = 3;

impl Documents {
    /// Saves a base of checkpoint `at`, and drops what it covers from the journal. The document is sound afterwards.
    pub(super) fn replace_base(&mut self, env: &mut Env, doc: DocId, base: &Document, at: &Checkpoint, purged: Index) {
        let rest = journal::split(env, doc, self.parts.me, &at.cut, drop);
        if base.markers() > env.thresholds.many_markers {
            self.shed_views(env);
        }
        let info = BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, Cow::Borrowed(base), info);
        delete_segments(&mut env.store, self, doc);
        env.store.put_large(Kind::Base.slot(doc.0), snapshot);
        self.parts.catalog[doc].journal = rest.put(&mut env.store, doc);
        self.parts.catalog.save_as_sound(&mut env.store, doc);
    }

    /// Adds a document that the fleet is founded with.
    pub fn found(&mut self, env: &mut Env, name: &str, base: &Document, at: Index) {
        let doc = self.parts.catalog.intern(env, &Identity::new(name, 0));
        let info = BaseInfo { at, changed: at, purged: at, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, Cow::Borrowed(base), info);
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.parts.catalog.note_edited(env, doc, env.wall);
        self.parts.catalog.create(&mut env.store, doc);
    }

    /// Brings the catalog in line with a new base, and returns what to store of it.
    fn adopt(&mut self, env: &mut Env, doc: DocId, base: Cow<Document>, info: BaseInfo) -> Vec<u8> {
        let (live_bytes, markers) = (base.live_bytes() as u64, base.markers());
        env.chronicler.emptyings += u64::from(live_bytes == 0 && env.chronicler.follows(self.identity(doc)));
        let snapshot = match base {
            Cow::Owned(base) if markers > env.thresholds.many_markers => base.into_snapshot_fast(),
            Cow::Owned(base) => snapshot_of(base),
            Cow::Borrowed(base) => base.snapshot_fast(),
        };
        let info = BaseInfo { bytes: snapshot.len() as u64, live_bytes, markers, ..info };
        self.parts.catalog[doc].set_base(env.now, info);
        pack(snapshot)
    }
}

/// Whether the driver has the memory for a compaction, which must follow at once if it has.
pub fn may_compact(env: &mut Env, documents: &Documents, doc: DocId) -> bool {
    let (base, journal) = (&documents.catalog[doc].base, &documents.catalog[doc].journal);
    // The journal's text is all in memory at once only if its deletes come last.
    let deleted_bytes = journal.deleted * char::MAX_LEN_UTF8 as u64;
    let [least, most] = [journal.bytes.saturating_sub(deleted_bytes), journal.bytes].map(|it| base.live_bytes + it);
    env.chronicler.admits(Work::Tidying, MEMORY_PER_BYTE * least, MEMORY_PER_BYTE * most)
}

pub(super) fn compact_into_snapshot(env: &mut Env, documents: &mut Documents, doc: DocId, mut base: Document) {
    let (at, purge, old) =
        (documents.level(doc).clone(), documents.purge_level(doc).clone(), documents.parts.catalog[doc].base);
    chapters::tell_of_compaction(env, documents, doc, Some(&base));
    let mut changed = old.changed;
    let rest = journal::split(env, doc, documents.parts.me, &at.cut, |change| {
        change.apply_to(&mut base);
        // The level is always newer than the stable checkpoint. A base that was dated by it would not count as clean.
        let is_stable = old.at < purge.index && purge.index < at.index && purge.cut.covers(change.span());
        changed = changed.max(if is_stable { purge.index } else { at.index });
    });
    let purges = old.purged < purge.index && old.purged < changed;
    if changed == old.changed && !purges {
        return;
    }
    let markers = base.markers();
    // The base has had every stable edit since its last purge, so sweeping it to the same checkpoint finds nothing.
    if old.purged < purge.index {
        base.purge(&purge.cut);
    }
    if base.markers() < markers {
        env.effects.observe(|| Observation::Discarded { doc: documents.identity(doc).text(), checkpoint: purge.index });
    }
    let info = BaseInfo { at: at.index, changed, purged: purge.index, ..old };
    rewrite_snapshot(env, documents, doc, base, info);
    documents.parts.catalog[doc].journal = rest.rearrange(&mut env.store, doc);
    env.store.rearrange(Kind::Metadata.slot(doc.0), documents.parts.catalog[doc].encode());
    // A view that was thinned as it was built has counted stable markers among those it lacks, and no purge of it is due.
    let left = documents.catalog[doc].base.markers + documents.catalog[doc].journal.deleted;
    let is_stale = |view: &View| view.purged.0 >= purge.index && view.purging.is_none() && view.shed.markers > left;
    if documents.views.get(doc).is_some_and(is_stale) {
        refresh_view(env, documents, doc);
    }
}

/// It is not logged, and leaves the metadata to be saved.
pub(super) fn rewrite_snapshot(env: &mut Env, documents: &mut Documents, doc: DocId, base: Document, info: BaseInfo) {
    let snapshot = documents.adopt(env, doc, Cow::Owned(base), info);
    env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
}

/// For a base that is replaced by a snapshot, or by nothing. It is logged, and even if the base has no segments now:
/// a crash can undo the compaction that joined them.
pub(super) fn delete_segments(store: &mut Store, documents: &mut Documents, doc: DocId) {
    store.delete(Kind::Segments.slot(doc.0));
    if std::mem::take(&mut documents.parts.catalog[doc].has_segments) {
        delete_unlisted(store);
    }
}
