//! Ridding the store of erased text: of the seals, reports and notices that quote it, of the journals, and of the disk's free space.
//!
//! That is done once a checkpoint has the order, since only then can a journal go. It is done again once the order is stable,
//! for what the ships have brought home meanwhile. The edits that a revocation has taken out stay, since they may have no other copy.

use crate::change::{DocId, Index};
use crate::documents::{Documents, OwnChanges, Reorderings, Visible, forget_quotes, may_compact, with_visible};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::names::rescue::Rescuer;
use crate::reports::Reports;
use crate::seals::{self, Editor, Seals};
use crate::store::{Kind, Room, Slot, Store};
use driftline_text::{Id, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// To lose it only has the work done again, on the seals from before the orders.
const SLOT: Slot = Kind::Erased.slot(0);

/// What has been done about a document's orders.
#[derive(Clone, Serialize, Deserialize)]
struct Done {
    lines: Vec<Id>,
    /// See [`Work::cut`].
    cut: Index,
    is_final: bool,
}

/// What is left to do about a document's orders.
struct Work {
    lines: Vec<Id>,
    /// The first checkpoint that may have them. Whoever had seen it is taken not to have quoted the secret.
    cut: Index,
    is_due: bool,
}

/// A document's orders, as the eraser finds them.
pub struct Ordered {
    pub lines: Vec<Id>,
    /// The newest checkpoint that their authors had.
    pub level: Index,
    /// The one that this disk held before it looked.
    pub held_before: Index,
    pub is_due: bool,
}

#[derive(Default)]
pub struct Traces {
    /// Read when it is first needed.
    done: Option<BTreeMap<DocId, Done>>,
    owed: BTreeMap<DocId, Work>,
    /// The documents with orders of which no text is here: they are emptied, or their folders are not held.
    textless: BTreeSet<Arc<str>>,
    /// Those of them that reports may still quote.
    quoted: BTreeSet<Arc<str>>,
    awaits_a_flush: bool,
}

impl Traces {
    /// At a start.
    pub fn mend(&mut self, store: &mut Store) {
        if store.try_read(SLOT).is_err() {
            store.delete(SLOT);
        }
    }

    fn done(&mut self, store: &mut Store) -> &mut BTreeMap<DocId, Done> {
        self.done.get_or_insert_with(|| store.try_load(SLOT).ok().flatten().unwrap_or_default())
    }

    fn done_about(&mut self, store: &mut Store, doc: DocId, lines: &[Id]) -> Option<&Done> {
        self.done(store).get(&doc).filter(|done| lines.iter().all(|line| done.lines.contains(line)))
    }

    /// Must come as soon as the orders are here, though they may not be due.
    pub fn note(&mut self, store: &mut Store, documents: &Documents, doc: DocId, ordered: Ordered) {
        let Ordered { lines, level, held_before, is_due } = ordered;
        if let Some(work) = self.owed.get_mut(&doc).filter(|work| work.lines == lines) {
            work.is_due = is_due;
        } else if !lines.is_empty() && self.done_about(store, doc, &lines).is_none_or(|done| !done.is_final) {
            // Every member has acknowledged a stable order. So this peer was none when it held that checkpoint, or its disk has
            // forgotten, and the checkpoint may well have the order.
            let has_forgotten =
                has_all(documents.purge_level(doc), &lines) && documents.progress.admitted() <= held_before;
            let unaware = if has_forgotten { Index::default() } else { held_before };
            self.owed.insert(doc, Work { lines, cut: Index(level.max(unaware).0.saturating_add(1)), is_due });
        }
    }

    pub fn note_textless(&mut self, identities: BTreeSet<Arc<str>>) {
        self.quoted.retain(|it| identities.contains(it));
        self.quoted.extend(identities.difference(&self.textless).cloned());
        self.textless = identities;
    }

    /// In each poll of a member.
    pub fn advance(&mut self, editor: &mut Editor, seals: &mut Seals, reports: &mut Reports, rescuer: &Rescuer) {
        let store = &mut editor.env.store;
        if self.awaits_a_flush && !store.owes_a_flush() {
            self.awaits_a_flush = false;
            editor.env.counts.bump("free space cleared");
            store.clear_free_space();
            self.done.iter().for_each(|done| store.save(SLOT, done));
        }
        if store.room == Room::Spent {
            return;
        }
        let mut owed = std::mem::take(&mut self.owed);
        owed.retain(|&doc, work| !self.work_on(editor, seals, reports, rescuer, doc, work));
        self.owed = owed;
        let Editor { env, documents, .. } = editor;
        let is_judged = |it: &Arc<str>| !reports.may_yet_quote(documents, it);
        let judged = BTreeSet::from_iter(self.quoted.extract_if(.., is_judged));
        if !judged.is_empty()
            && (reports.forget_all_text(env, documents, &judged)
                | OwnChanges::erase(&mut env.store, |of| judged.contains(of), &Version::default())
                | Reorderings::forget_excerpts(&mut env.store, |of, _| judged.contains(of)))
        {
            env.store.want_thorough_flush();
            self.awaits_a_flush = true;
        }
    }

    /// Returns whether that was the last time.
    fn work_on(
        &mut self,
        editor: &mut Editor,
        seals: &mut Seals,
        reports: &mut Reports,
        rescuer: &Rescuer,
        doc: DocId,
        work: &mut Work,
    ) -> bool {
        let (documents, lines) = (&*editor.documents, &work.lines[..]);
        let cut = self.done_about(&mut editor.env.store, doc, lines).map(|done| done.cut);
        let [is_cut, is_stable] = [documents.level(doc), documents.purge_level(doc)].map(|it| has_all(it, lines));
        let may_be_final = is_stable
            && !seals.author.has_pending(doc)
            && !reports.may_yet_quote(documents, documents.identity(doc))
            && !rescuer.has_text_of(doc)
            && has_settled_seals(documents, doc);
        let is_ready = is_cut && documents.catalog.is_listed(doc) && matches!(documents.visible(doc), Visible::Base);
        for unaware in [documents.level(doc), documents.shown(doc)].into_iter().filter(|it| !has_all(it, lines)) {
            work.cut = work.cut.max(Index(unaware.index.0 + 1));
        }
        if !is_ready || !work.is_due || cut.is_some() && !may_be_final || !may_compact(editor.env, documents, doc) {
            return false;
        }
        let (is_first, cut) = (cut.is_none(), cut.unwrap_or(work.cut));
        let (Editor { env, documents, .. }, predates) = (&mut *editor, |seen| seen < cut);
        // Which documents these have is not known here. What is still needed of them is sent again.
        env.store.numbers(Kind::ParcelBytes).into_iter().for_each(|it| env.store.delete(Kind::ParcelBytes.slot(it)));
        reports.forget_deleted_text(env, documents, doc);
        forget_deleted_excerpts(env, documents, doc);
        forget_quotes(documents, doc);
        seals.reader.settlements.forget_all(doc);
        seals.author.kept.forget_deleted_text(env, documents, doc, predates);
        // An objection names no checkpoint. One from an earlier start may be later than an order that this disk has forgotten.
        let _damaged = seals::forget_deleted_text(editor, doc, |documents, line, author, seen| match seen {
            seals::UNCUT => is_first && documents.streams.is_open(line.stream),
            _ => predates(seen) && (Some(author) == documents.me() || documents.is_ours(line.into())),
        });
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

fn forget_deleted_excerpts(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let Some(runs) = with_visible(env, documents, doc, |_, copy| copy.runs(0..copy.len())) else { return };
    let (live, identity) =
        (Version::from(documents.renumberings.first_runs(runs.clone())), documents.identity(doc).clone());
    // The record has each edit under the ids that it had when it was made.
    OwnChanges::erase(&mut env.store, |of| *of == *identity, &[runs, live.spans().collect()].concat().into());
    let is_deleted =
        |of: &str, ids: &[Span]| *of == **documents.identity(doc) && !ids.iter().all(|&it| live.covers(it));
    Reorderings::forget_excerpts(&mut env.store, is_deleted);
}

fn has_all(checkpoint: &Checkpoint, lines: &[Id]) -> bool {
    lines.iter().all(|&line| checkpoint.cut.contains(line))
}

/// Whether a compaction would leave no trace of the seals that have been removed.
fn has_settled_seals(documents: &Documents, doc: DocId) -> bool {
    seals::companion(documents, doc)
        .is_none_or(|it| documents.catalog[it].journal.tips.iter().all(|&tip| documents.level(it).cut.contains(tip)))
}
