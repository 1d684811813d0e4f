//! Giving up a document that nobody can supply.
//!
//! Cuts name its edits for ever, so a new text under the same name must not be mixed with any copy of the old one that
//! turns up later. An operator's motion therefore goes into the ledger as a claim. Whoever reads it takes every edit to
//! that document which it holds to have done nothing, and gets the text that it had as a report. As with any claim, no
//! change passes and no vote counts between peers until both have read it.

use super::salvage::readable_copy;
use crate::api::{Lost, Observation};
use crate::change::{Change, DocId, Index};
use crate::documents::journal::{self, Journal};
use crate::documents::{BaseInfo, Documents, Fetch};
use crate::env::{DocEvent, Env};
use crate::ledger::Ledger;
use crate::recovery::erase;
use crate::reports::{Losses, Reports};
use driftline_text::{Document, Version};

/// Leaves the document empty and sound. It must come before anything else in a reading of the ledger acts on it.
pub fn give_up(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    ledger: &Ledger,
    doc: DocId,
    at: Index,
) {
    if documents.catalog[doc].exists() {
        env.counts.bump("document given up");
        let seen = documents.visible_copy(env, doc).unwrap_or_else(|| readable_copy(&mut env.store, doc, Vec::new()));
        report_texts(env, documents, &mut reports.losses, doc, &seen);
        reports.report_given_up(env, documents, ledger, doc, &seen);
    }
    let cut = &documents.progress.newest().cut;
    let ids = journal::changes(&mut env.store, doc).iter().map(Change::span).collect::<Version>().without(cut);
    let stranded = documents.stranded.get(doc).into_iter().flat_map(|it| it.ids.spans());
    let void = documents.renames.all_original(cut.spans().chain(ids.spans()).chain(stranded).collect());
    // A peer that has lost its place in the ledger may be reading this again, and have receipts and stubs for the new text.
    reports.losses.note_given_up(&mut env.store, &reports.receipts, doc, &void, at);
    if documents.progress.read() > Index(0) {
        reports.stubs.cancel(&mut env.store, documents.name(doc), &void);
    }
    documents.inventory.remove(&ids);
    documents.stranded.remove(&mut env.store, doc);
    documents.previews.remove(&mut env.store, doc);
    erase(&mut env.store, reports, doc);
    let meta = &mut documents.catalog[doc];
    (meta.base, meta.journal) = (BaseInfo::default(), Journal::default());
    (meta.fetch, meta.edited, meta.given_up) = (Fetch::Difference, env.wall, at);
    documents.catalog.save_as_sound(&mut env.store, doc);
    // Compactions are not in the log, and a crash must not bring one back.
    env.store.want_flush();
    documents.rebuild_view(env, doc);
    env.effects.observe(|| Observation::Withdrawn { doc: documents.name(doc).clone(), ids });
    env.effects.raise(DocEvent::Retracted);
}

/// Reports the text that its user saw, and each other that has something more: this peer may be the last that carries an edit.
fn report_texts(env: &mut Env, documents: &mut Documents, losses: &mut Losses, doc: DocId, seen: &Document) {
    let (name, text) = (documents.name(doc).clone(), seen.text());
    losses.report(env, Some(&name), Lost::GivenUp(text.clone()));
    // Whole copies may also differ by a delete. What is left of a damaged one lacks text anyway.
    let is_whole = documents.is_whole(doc);
    for copy in documents.all_copies(env, doc).into_iter().filter(|copy| copy.text() != text) {
        if is_whole || !copy.missing_from(seen, |_| true).is_empty() {
            losses.report(env, Some(&name), Lost::GivenUp(copy.text()));
        }
    }
}
