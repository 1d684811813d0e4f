//! Saving a client's edit: as one change and its receipt, in one commit.
//!
//! Receipts can go with a disk. An edit that names its base still cannot be applied twice, since no start knows another's
//! revisions. Any other leaves a [`Stub`] with the fleet, but for a keystroke, which that would make three times as dear.

use super::lines::on_a_new_line;
use super::read::{look_at, shows};
use super::rebase::{Rebased, ids_at, rebase};
use crate::api::{Rejection, Reply, Revision};
use crate::change::{DocId, MAX_NAME_BYTES};
use crate::documents::{Documents, Patches};
use crate::env::Env;
use crate::recovery::Recovery;
use crate::reports::{Ground, Receipt, Reports, RequestHash, Stub};
use driftline_text::{Span, Splice};
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use std::hash::BuildHasher;

const MAX_PATCHES: usize = 10_000;

/// What a client wants done to a text.
#[derive(Serialize)]
pub enum Draft {
    /// These, one after the other, to the text of that revision, or else to the current one.
    Patches(Option<Revision>, Vec<Splice>),
    /// This, at the end.
    Append(String),
    /// This, at the end, and on a line of its own.
    Lines(String),
}

impl Draft {
    fn has_base(&self) -> bool {
        matches!(self, Draft::Patches(Some(_), _))
    }
}

/// Makes an empty document of a name that has none.
pub fn create(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    recovery: &mut Recovery,
    name: &str,
) -> Result<Reply, Rejection> {
    let doc = documents.catalog.intern(env, name);
    recovery.issue(env, documents, reports, doc, Patches::default(), None).map(|_| Reply::Done)
}

/// Unless an edit of that `id` is saved already. Then it is [recalled](recall).
pub fn save(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    recovery: &mut Recovery,
    doc: DocId,
    id: String,
    draft: Draft,
) -> Result<Reply, Rejection> {
    if !(1..=MAX_NAME_BYTES).contains(&id.len()) {
        return Err(Rejection::BadId);
    }
    if let Some(receipt) = reports.receipt(&mut env.store, documents, doc, &id) {
        env.counts.bump("retry of a saved edit");
        return recall(env, documents, reports, receipt);
    }
    let (has_base, may_lack_receipts) = (draft.has_base(), reports.may_lack_receipts(env));
    let is_append = matches!(draft, Draft::Append(_) | Draft::Lines(_));
    let request = (!has_base).then(|| RequestHash::of(documents.name(doc), &id, &draft));
    if let Some(reply) = request.and_then(|_| recall_by_stub(env, documents, reports, doc, &id, request)) {
        return reply;
    }
    let patches = patches_of(env, documents, doc, draft).map_err(|rejection| match rejection {
        Rejection::BaseTooOld if may_lack_receipts => Rejection::MaybeSavedBefore,
        rejection => rejection,
    })?;
    let doomed = if has_base { None } else { doomed(env, documents, doc, &patches.splices)? };
    if doomed.is_some() {
        match reports.receipts.find(&mut env.store, doc, &id) {
            // It has not answered this, so it is of a first try that was lost. Other text may stand where that one deleted.
            Some(receipt) if receipt.ground.doomed != doomed => {
                env.counts.bump("retry that would delete other text");
                return Err(Rejection::BaseTooOld);
            }
            // A stub that has not answered it is among a write-off's ids, and does not say what was deleted.
            None if reports.saved_by_stub(env, documents, doc, &id, request, |_, _, _| true).is_some() => {
                return Err(Rejection::MaybeWrittenOff);
            }
            _ => {}
        }
    }
    let ground = Ground { edition: documents.catalog[doc].edition(), doomed };
    let needs_stub = !has_base && (is_append || !is_keystroke(&patches.splices));
    let (revision, ids) = recovery.issue(env, documents, reports, doc, patches, Some(&id))?;
    if let Some(request) = request.filter(|_| needs_stub) {
        reports.file_stub(env, documents, Stub::new(documents.name(doc), request, ids));
    }
    reports.receipts.file(&mut env.store, env.now, Receipt::new(id, doc, ids, revision, ground));
    Ok(Reply::Saved { revision, ids, maybe_saved_before: !has_base && may_lack_receipts })
}

/// The answer to a retry of a saved edit. Where a write-off has cost something, only text that still stands shows that an
/// edit has outlasted it. Any other may have been kept too, and so must not take effect again.
pub fn recall(
    env: &mut Env,
    documents: &mut Documents,
    reports: &Reports,
    Receipt { doc, ids, revision, .. }: Receipt,
) -> Result<Reply, Rejection> {
    let current = documents.renames.current(ids);
    let is_in_doubt = reports.losses.is_in_doubt(doc, current) && !reports.rivalled.is_made_anew(&mut env.store, ids);
    if is_in_doubt && !has_text(env, documents, doc, ids)? {
        env.counts.bump("retry of what a write-off may have taken");
        return Err(Rejection::MaybeWrittenOff);
    }
    Ok(Reply::Saved { revision, ids, maybe_saved_before: false })
}

/// The answer to a retry whose receipt is gone, if the fleet remembers it. That waits until a read would show the edit.
pub fn recall_by_stub(
    env: &mut Env,
    documents: &mut Documents,
    reports: &Reports,
    doc: DocId,
    id: &str,
    request: Option<RequestHash>,
) -> Option<Result<Reply, Rejection>> {
    let stands = |env: &mut Env, documents: &mut Documents, ids| has_text(env, documents, doc, ids) == Ok(true);
    let ids = reports.saved_by_stub(env, documents, doc, id, request, stands)?;
    env.counts.bump("retry known by its stub");
    let saved = Reply::Saved { revision: documents.catalog[doc].revision, ids, maybe_saved_before: false };
    Some(shows(documents, doc, ids).then_some(saved).ok_or(Rejection::Joining))
}

/// Whether any text stands of the edit that was saved with these ids.
fn has_text(env: &mut Env, documents: &mut Documents, doc: DocId, ids: Span) -> Result<bool, Rejection> {
    let current = documents.renames.current(ids);
    look_at(env, documents, doc, |text| !text.stretches_of(current).is_empty())
}

/// A hash of the first ids in a stretch of the text that has all that these splices delete. None if they only insert.
fn doomed(env: &mut Env, documents: &mut Documents, doc: DocId, splices: &[Splice]) -> Result<Option<u32>, Rejection> {
    let (mut start, mut end, mut deleted) = (usize::MAX, 0, 0);
    for splice in splices {
        deleted += splice.deleted;
        (start, end) = (start.min(splice.position), end.max(splice.position + deleted));
    }
    if deleted == 0 {
        return Ok(None);
    }
    let runs = documents.view(env, doc)?.document.runs(start..end);
    let hash = FxBuildHasher.hash_one(documents.renames.original_runs(runs));
    Ok(Some((hash >> 32 ^ hash) as u32))
}

fn is_keystroke(splices: &[Splice]) -> bool {
    splices.iter().map(|splice| splice.deleted + splice.inserted.chars().take(2).count()).sum::<usize>() <= 1
}

/// The draft as it applies to the visible text.
fn patches_of(env: &mut Env, documents: &mut Documents, doc: DocId, draft: Draft) -> Result<Patches, Rejection> {
    match draft {
        Draft::Append(text) => {
            Ok(vec![Splice { position: documents.view(env, doc)?.document.len(), deleted: 0, inserted: text.into() }]
                .into())
        }
        Draft::Lines(text) => {
            let text = on_a_new_line(&documents.view(env, doc)?.document, text);
            patches_of(env, documents, doc, Draft::Append(text))
        }
        Draft::Patches(_, patches) if patches.len() > MAX_PATCHES => Err(Rejection::TooLarge),
        Draft::Patches(base, patches) => {
            let current = documents.catalog[doc].revision;
            let view = documents.view(env, doc)?;
            let unseen = match base.filter(|&base| base != current) {
                Some(base) => view.history.shifts_since(base, current).ok_or(Rejection::BaseTooOld)?,
                None => Vec::new(),
            };
            view.awaits_patches_until = env.now;
            let Rebased { splices, gone } = rebase(patches, &unseen, view.document.len())?;
            Ok(Patches { splices, gone: ids_at(gone, view.history.removed_since(base.unwrap_or(current))) })
        }
    }
}
