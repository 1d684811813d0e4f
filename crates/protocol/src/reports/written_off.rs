//! What another peer's write-off has done to this peer's own edits.
//!
//! That peer may have pieced the document together, and anchored them anew. A write-off does not say which. So each edit that
//! has lost what it stood on becomes a case, or on a damaged copy each that has text left.

use super::cases::{Case, Due};
use super::receipts::Receipt;
use super::state::Reports;
use crate::api::Cause;
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use crate::first::First;
use crate::store::Store;
use driftline_text::{Document, Edit, Span, Version, last_ids};
use rustc_hash::FxHashMap;

impl Reports {
    /// If the document is damaged, names its edits that `base`, a copy as of checkpoint `at`, is sure to lack through a write-off.
    /// Those that have text there, and may have moved, become cases.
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
        // One that is arriving has no copy that damage could have hit. Its loss is reported as that of a dropped folder is.
        let has_had_a_copy = documents.catalog[doc].exists() && !documents.is_first_base_awaited(doc);
        if !doubtful.spans().any(|ids| documents.is_ours(ids)) || !has_had_a_copy {
            return;
        }
        let taken = Version::from_iter(last_ids(base).map(|last| Span::new(last.stream, 0..last.counter + 1)));
        // A base forgets a stream once all of that is purged.
        let is_lost = |ids| !taken.touches(ids) && !purged.touches(ids);
        let sound = documents.fleet_copy(env, doc).filter(|_| !documents.catalog[doc].is_damaged());
        if sound.is_none() {
            self.report_lost_edits(env, documents, doc, &doubtful, is_lost);
        }

        let is_gone = |ids: Span, copy: &Document| {
            doubtful.covers(ids) && copy.position_of(ids.start).is_some() && base.position_of(ids.start).is_none()
        };
        let may_have_moved = |receipt: &Receipt| {
            let inserts = receipt.intent.iter().flat_map(|intent| &intent.inserts);
            let mut ground = inserts.flat_map(|insert| [insert.anchor, insert.footing]).flatten();
            sound
                .as_ref()
                .is_none_or(|copy| ground.any(|id| is_gone(documents.renumberings.current(First(id.into())), copy)))
        };
        let store = &mut env.store;
        let readable = journal::changes(store, doc).into_iter().chain(stranded::changes(store, doc));
        let mut readable = FxHashMap::from_iter(readable.map(|change| (change.span(), change)));
        // Damage makes a document forget its level, and pass old write-offs again. What those moved was reported then.
        let new = doubtful.intersection(&self.kept.unpassed(documents, at));
        let receipts = self.receipts.of(store, &documents.renumberings.all_first(new.clone()));
        let saved = receipts.iter().filter(|it| it.doc == doc && may_have_moved(it));
        // One that has left no text may as well be lost, and has nothing that could have moved.
        let kept =
            saved.map(|it| documents.renumberings.current(it.ids)).filter(|&ids| !base.stretches_of(ids).is_empty());
        let stand_in = |ids| {
            let left = |copy: &&Document| copy.stretches_of(ids).iter().map(|it| it.len()).sum::<usize>();
            as_it_reads(std::cmp::max_by_key(sound.as_ref().unwrap_or(base), base, left), ids)
        };
        let mut changes = Vec::from_iter(kept.map(|ids| readable.remove(&ids).unwrap_or_else(|| stand_in(ids))));
        // Once a receipt has expired, only the text shows what stood right behind lost text.
        if let Some(copy) = &sound {
            let (runs, known) =
                (copy.runs(0..copy.len()), documents.renumberings.all_current(self.receipts.ids().clone()));
            let follows_lost_text = |[left, _]: &&[Span; 2]| is_gone(left.start.plus(left.len - 1).into(), copy);
            let behind = runs.array_windows().filter(follows_lost_text).map(|&[_, run]| run);
            let unknown = behind.filter(|&run| !known.touches(run) && new.covers(run));
            changes.extend(unknown.filter(|&run| !base.stretches_of(run).is_empty()).map(stand_in));
        }
        env.counts.add("kept by another's write-off", changes.len() as u64);
        self.note_put_back(store, documents, doc, changes);
    }

    /// For changes that a write-off has anchored anew, or may have.
    pub fn note_put_back(&mut self, store: &mut Store, documents: &Documents, doc: DocId, changes: Vec<Change>) {
        let ours = changes.into_iter().filter(|change| documents.is_ours(change.span()));
        self.cases.add(store, doc, ours.map(|change| Case::new(documents, change, Cause::WriteOff)), Due::Now);
    }
}

/// Stands in for a change that was compacted. Its text is what `copy` has left of it.
fn as_it_reads(copy: &Document, ids: Span) -> Change {
    let text = String::from_iter(copy.stretches_of(ids).into_iter().filter_map(|it| copy.slice(it).ok()));
    let insert = Edit::Insert { id: ids.start, anchor: None, clock: 1, text: text.into() };
    // A change reaches to the end of its last edit.
    let end = Edit::Delete { id: ids.start.plus(ids.len - 1), targets: Default::default() };
    Change { basis: Index(0), edits: [insert, end].into_iter().collect() }
}
