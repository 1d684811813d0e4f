//! What another peer's write-off has done to this peer's own edits.
//!
//! That peer may have pieced the document together, and anchored them anew. A write-off does not say which. So an edit is
//! `moved` if its anchor is gone. Otherwise it is `unchecked`, unless a sound copy shows that it has kept its neighbour.

use super::judge::add_followers;
use super::state::Reports;
use crate::api::Outcome;
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use driftline_text::{Document, Edit, Span, Version, last_ids};
use std::collections::BTreeSet;

impl Reports {
    /// If the document is damaged, names its edits that `base`, a copy as of checkpoint `at`, is sure to lack through a write-off.
    /// Those that have text there, and may have moved, get their final reports.
    pub fn report_own_written_off(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        base: &Document,
        at: Index,
        purged: &Version,
    ) {
        let passed = documents.progress.write_offs(documents.level(doc).index, at);
        let doubtful = Version::from_iter(passed.iter().flat_map(|write_off| write_off.ids.spans()));
        if !doubtful.spans().any(|ids| documents.is_ours(ids)) || !documents.catalog[doc].exists() {
            return;
        }
        let taken = Version::from_iter(last_ids(base).map(|last| Span::new(last.stream, 0..last.counter + 1)));
        // A base forgets a stream once all of that is purged.
        let is_lost = |ids| !taken.touches(ids) && !purged.touches(ids);
        let sound = documents.fleet_copy(env, doc).filter(|_| !documents.catalog[doc].is_damaged());
        if sound.is_none() {
            self.report_lost_edits(env, documents, doc, &doubtful, is_lost);
        }

        let store = &mut env.store;
        let mut changes = journal::changes(store, doc);
        changes.extend(stranded::changes(store, doc));
        let readable = Version::from(Vec::from_iter(changes.iter().map(Change::span)));
        let receipts = self.receipts.of(store, &documents.renames.all_original(doubtful.clone()));
        let saved = receipts.iter().filter(|it| it.doc == doc).map(|it| documents.renames.current(it.ids));
        changes.extend(saved.map(|ids| as_it_reads(base, ids)));

        self.log.read(store, documents, &self.outcomes);
        let mut met = BTreeSet::new();
        changes.retain(|change| {
            let span = change.span();
            // One that has left no text may as well be lost, and has nothing that could have moved.
            let is_kept = documents.is_ours(span) && doubtful.covers(span) && !base.stretches_of(span).is_empty();
            is_kept && !self.log.is_settled(documents, span) && met.insert(span.start)
        });
        let is_gone = |ids: Span| doubtful.covers(ids) && base.position_of(ids.start).is_none();
        // No purge takes an anchor for a delete that came after the edit, unless it covers the edit too.
        let is_adrift = |change: &&Change| {
            let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
            !purged.touches(change.span()) && inserts.flat_map(Edit::names).any(is_gone)
        };
        let mut moved = changes.iter().filter(is_adrift).map(Change::span).collect();
        add_followers(&mut moved, &changes);
        if let Some(copy) = sound {
            // A base keeps no anchors, and the character to the left may have been typed later.
            let follows_lost_text = |span| {
                let mut left =
                    copy.stretches_of(span).into_iter().flat_map(|it| copy.runs(it.start.saturating_sub(1)..it.start));
                left.any(is_gone)
            };
            changes
                .retain(|it| moved.touches(it.span()) || !readable.touches(it.span()) && follows_lost_text(it.span()));
        }

        let outcome = |span| match self.outcomes.of(span) {
            _ if moved.touches(span) => Outcome::Moved,
            Outcome::Exact => Outcome::Unchecked,
            conflict => conflict,
        };
        let ids = changes.iter().map(Change::span).collect();
        let outcomes = Vec::from_iter(changes.iter().map(|change| outcome(change.span())));
        env.counts.add("kept by another's write-off", changes.len() as u64);
        self.log.write(store, documents, &self.receipts, doc, changes.into_iter().zip(outcomes).collect(), base);
        self.log.settle(store, documents, ids, &Version::default());
    }

    /// Whether the document holds only the ids of this change. It is a loss then, and has no outcome. `copy` is the fleet's.
    pub(super) fn is_written_off(&self, documents: &Documents, doc: DocId, change: &Change, copy: &Document) -> bool {
        let span = change.span();
        let lacks_its_text = || {
            let insert = change.edits.iter().find(|edit| matches!(edit, Edit::Insert { .. }));
            let has_markers = documents.is_whole(doc) && !documents.purge_level(doc).cut.touches(span);
            has_markers && insert.is_some_and(|insert| copy.position_of(insert.id()).is_none())
        };
        documents.progress.write_offs(Index(0), documents.level(doc).index).iter().any(|it| it.ids.covers(span))
            && (self.losses.is_void(documents.renames.original(span)) || lacks_its_text())
    }
}

/// Stands in for a change that went with the damaged base. Its text is what the new one has left of it.
fn as_it_reads(base: &Document, ids: Span) -> Change {
    let text = String::from_iter(base.stretches_of(ids).into_iter().filter_map(|it| base.slice(it).ok()));
    let insert = Edit::Insert { id: ids.start, anchor: None, clock: 1, text: text.into() };
    // A change reaches to the end of its last edit.
    let end = Edit::Delete { id: ids.start.plus(ids.len - 1), targets: Default::default() };
    Change { basis: Index(0), edits: [insert, end].into_iter().collect() }
}
