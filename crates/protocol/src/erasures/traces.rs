//! Ridding the store of erased text: of the seals and reports that quote it, of the journals, and of the disk's free space.
//!
//! That is done once a checkpoint has the order, since only then can a journal go. It is done again once the order is stable,
//! for what the ships have brought home meanwhile.

use crate::change::{DocId, Index};
use crate::documents::{Documents, Visible};
use crate::reports::Reports;
use crate::seals::{self, Editor, Seals};
use crate::store::{Kind, Room, Slot, Store};
use driftline_text::Id;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// To lose it only has the work done again.
const SLOT: Slot = Kind::Erased.slot(0);

/// What has been done about a document's orders.
#[derive(Clone, Serialize, Deserialize)]
struct Done {
    lines: Vec<Id>,
    /// A checkpoint that has them. Whoever had seen it cannot have quoted the secret.
    cut: Index,
    is_final: bool,
}

#[derive(Default)]
pub struct Traces {
    /// Read when it is first needed.
    done: Option<BTreeMap<DocId, Done>>,
    /// The lines of the orders whose work is not final.
    owed: BTreeMap<DocId, Vec<Id>>,
    /// Those of them whose seals have been rewritten for the last time. Each rewriting takes one more compaction.
    resealed: BTreeSet<DocId>,
    awaits_a_flush: bool,
}

impl Traces {
    fn done(&mut self, store: &mut Store) -> &mut BTreeMap<DocId, Done> {
        self.done.get_or_insert_with(|| store.try_load(SLOT).ok().flatten().unwrap_or_default())
    }

    fn done_about(&mut self, store: &mut Store, doc: DocId, lines: &[Id]) -> Option<&Done> {
        self.done(store).get(&doc).filter(|done| lines.iter().all(|line| done.lines.contains(line)))
    }

    /// These orders are due.
    pub fn note(&mut self, store: &mut Store, doc: DocId, lines: Vec<Id>) {
        if !lines.is_empty() && self.done_about(store, doc, &lines).is_none_or(|done| !done.is_final) {
            self.owed.insert(doc, lines);
        }
    }

    /// In each poll of a member.
    pub fn advance(&mut self, editor: &mut Editor, seals: &mut Seals, reports: &mut Reports) {
        let store = &mut editor.env.store;
        if self.awaits_a_flush && !store.owes_a_flush() {
            self.awaits_a_flush = false;
            store.clear_free_space();
            self.done.iter().for_each(|done| store.save(SLOT, done));
        }
        if store.room == Room::Spent {
            return;
        }
        let mut owed = std::mem::take(&mut self.owed);
        owed.retain(|&doc, lines| !self.work_on(editor, seals, reports, doc, lines));
        self.owed = owed;
    }

    /// Returns whether that was the last time.
    fn work_on(
        &mut self,
        editor: &mut Editor,
        seals: &mut Seals,
        reports: &mut Reports,
        doc: DocId,
        lines: &[Id],
    ) -> bool {
        let documents = &*editor.documents;
        let cut = self.done_about(&mut editor.env.store, doc, lines).map(|done| done.cut);
        let [is_cut, is_stable] = [documents.level(doc), documents.purge_level(doc)]
            .map(|it| lines.iter().all(|&line| it.cut.contains(line)));
        let may_be_final = is_stable
            && !seals.author.has_pending(doc)
            && !reports.awaits_a_look(doc)
            && has_settled_seals(documents, doc);
        let is_ready = is_cut && documents.catalog.is_listed(doc) && matches!(documents.visible(doc), Visible::Base);
        if !is_ready || cut.is_some() && !may_be_final {
            return false;
        }
        if cut.is_none() {
            self.resealed.remove(&doc);
        }
        let (cut, me) = (cut.unwrap_or(documents.level(doc).index), documents.me());
        let (Editor { env, documents, .. }, predates) = (&mut *editor, |seen| seen < cut);
        reports.forget_deleted_text(env, documents, doc);
        seals.author.kept.forget_deleted_text(env, documents, doc, predates);
        if !may_be_final || self.resealed.insert(doc) {
            let _damaged = seals::forget_deleted_text(editor, doc, |author, seen| Some(author) == me && predates(seen));
        }
        let Editor { env, documents, .. } = editor;
        for doc in [doc].into_iter().chain(seals::companion(documents, doc)) {
            if documents.catalog.is_listed(doc) && documents.is_whole(doc) {
                let _damaged = documents.compact(env, doc);
            }
        }
        env.store.want_thorough_flush();
        self.awaits_a_flush = true;
        let is_final = may_be_final && has_settled_seals(documents, doc);
        self.done(&mut env.store).insert(doc, Done { lines: lines.into(), cut, is_final });
        is_final
    }
}

/// Whether a compaction would leave no trace of the seals that have been removed.
fn has_settled_seals(documents: &Documents, doc: DocId) -> bool {
    seals::companion(documents, doc)
        .is_none_or(|it| documents.catalog[it].journal.tips.iter().all(|&tip| documents.level(it).cut.contains(tip)))
}
