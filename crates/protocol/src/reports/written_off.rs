//! What another peer's write-off has done to a damaged peer's own edits.
//!
//! That peer may have pieced the document together, and anchored them anew. A write-off does not say which, and a damaged copy
//! cannot be compared. So an edit is `moved` if its anchor is gone, and otherwise `unchecked`.

use super::judge::add_followers;
use super::state::Reports;
use crate::api::Outcome;
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use driftline_text::{Document, Edit, Span, Version, last_ids};
use std::collections::BTreeSet;

impl Reports {
    /// Names its edits that `base`, a copy as of checkpoint `at`, is sure to lack through a write-off. The others that are in
    /// doubt, and have text there, get their final reports.
    pub fn report_own_written_off(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        base: &Document,
        at: Index,
        purged: &Version,
    ) {
        let passed = documents.progress.write_offs(documents.level(doc).index, at);
        let doubtful = Version::from_iter(passed.iter().flat_map(|write_off| write_off.ids.spans()));
        if doubtful.is_empty() {
            return;
        }
        let taken = Version::from_iter(last_ids(base).map(|last| Span::new(last.stream, 0..last.counter + 1)));
        // A base forgets a stream once all of that is purged.
        let is_lost = |ids| !taken.touches(ids) && !purged.touches(ids);
        self.report_lost_edits(env, documents, doc, &doubtful, is_lost);

        let store = &mut env.store;
        let mut changes = journal::changes(store, doc);
        changes.extend(stranded::changes(store, doc));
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
        // No purge takes an anchor for a delete that came after the edit, unless it covers the edit too.
        let is_adrift = |change: &&Change| {
            let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
            let mut anchors = inserts.flat_map(Edit::names);
            !purged.touches(change.span())
                && anchors.any(|it| doubtful.covers(it) && base.position_of(it.start).is_none())
        };
        let mut moved = changes.iter().filter(is_adrift).map(Change::span).collect();
        add_followers(&mut moved, &changes);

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
}

/// Stands in for a change that went with the damaged base. Its text is what the new one has left of it.
fn as_it_reads(base: &Document, ids: Span) -> Change {
    let text = String::from_iter(base.stretches_of(ids).into_iter().filter_map(|it| base.slice(it).ok()));
    let insert = Edit::Insert { id: ids.start, anchor: None, clock: 1, text: text.into() };
    // A change reaches to the end of its last edit.
    let end = Edit::Delete { id: ids.start.plus(ids.len - 1), targets: Default::default() };
    Change { basis: Index(0), edits: [insert, end].into_iter().collect() }
}
