//! Saving a client's edit: as one change and its receipt, in one commit.
//!
//! An id that a receipt or a [`Stub`] knows never takes effect again. Receipts can go with a disk, so an edit that names a
//! run, or a base, which belongs to one run, takes effect only in that. Any other leaves a stub with the fleet.

use super::lines::on_a_new_line;
use super::rebase::{Rebased, ids_at, rebase, without_the_unchanged};
use super::retry::{Attempt, answer_retry, deny, refuse};
use crate::api::{Rejection, Reply, Revision};
use crate::change::{DocId, MAX_NAME_BYTES};
use crate::documents::{Documents, Patches};
use crate::env::Env;
use crate::first::First;
use crate::naming::Identity;
use crate::recovery::Recovery;
use crate::reports::Reports;
use crate::seals::{Intent, Issuer};
use crate::stub::{RequestHash, Stub};
use driftline_text::Splice;
use serde::Serialize;

const MAX_PATCHES: usize = 10_000;

/// What a client wants done to a text. Stored stubs have hashes of its bytes, so a new variant goes last.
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
    fn base(&self) -> Option<Revision> {
        if let Draft::Patches(base, _) = self { *base } else { None }
    }
}

/// Makes an empty document of an identity that has none.
pub fn create(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    identity: &Identity,
) -> Result<DocId, Rejection> {
    let doc = documents.intern(env, identity);
    recovery.issue(env, documents, doc, Patches::default(), None).map(|_| doc)
}

/// Unless its id is known, or it was meant for an earlier run.
pub fn save<'a>(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    issuer: impl Into<Issuer<'a>>,
    doc: DocId,
    Attempt { id, run }: Attempt,
    draft: Draft,
) -> Result<Reply, Rejection> {
    if !(1..=MAX_NAME_BYTES).contains(&id.len()) {
        return Err(Rejection::BadId);
    }
    let name = documents.identity(doc).clone();
    let hash = || RequestHash::of(&name, &id, &draft);
    if let Some(answer) = answer_retry(env, documents, reports, doc, &id, || Some(hash())) {
        return answer;
    } else if draft.base().is_some_and(|base| !documents.catalog[doc].is_of_this_run(base)) {
        return Err(deny(env, reports, doc, &id, Rejection::BaseTooOld));
    } else if run.is_some_and(|run| run != reports.run.id) {
        return Err(deny(env, reports, doc, &id, Rejection::RunEnded));
    }
    let is_bare = run.is_none() && draft.base().is_none();
    let (request, maybe_saved_before) = (is_bare.then(hash), is_bare && reports.may_lack_receipts(env));

    // Any other edit is a program's, which has chosen what to type anew.
    let issuer = issuer.into();
    let may_be_a_paste = issuer.author.is_some() && matches!(issuer.intent, Intent::Plain);
    let patches = patches_of(env, documents, doc, draft, may_be_a_paste);
    let patches = patches.map_err(|why| if is_bare { refuse(env, reports, why) } else { why })?;
    let (revision, ids) = issuer.issue(env, documents, doc, patches, &id)?;
    reports.listen(env, documents);

    let is_resent = reports.run.note_saved(&mut env.store, doc, &name, &id, ids);
    let request = request.or_else(|| is_resent.then(|| RequestHash::of_resent(&name, &id)));
    if let Some(request) = request {
        reports.file_stub(env, documents, Stub::new(&name, request, First(ids)));
    }
    Ok(Reply::Saved { revision, ids, maybe_saved_before })
}

/// The draft as it applies to the visible text.
fn patches_of(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    draft: Draft,
    may_be_a_paste: bool,
) -> Result<Patches, Rejection> {
    match draft {
        Draft::Append(text) => {
            Ok(vec![Splice { position: documents.view(env, doc)?.document.len(), deleted: 0, inserted: text.into() }]
                .into())
        }
        Draft::Lines(text) => {
            let text = on_a_new_line(&documents.view(env, doc)?.document, text);
            patches_of(env, documents, doc, Draft::Append(text), false)
        }
        Draft::Patches(_, patches) if patches.len() > MAX_PATCHES => Err(Rejection::TooLarge),
        Draft::Patches(base, patches) => {
            let current = documents.catalog[doc].revision;
            let view = documents.view(env, doc)?;
            let unseen = match base.filter(|&base| base != current) {
                Some(base) => view.history.shifts_since(base, current).ok_or(Rejection::BaseTooOld)?,
                None => Vec::new(),
            };
            let patches =
                if may_be_a_paste { without_the_unchanged(patches, &unseen, &view.document)? } else { patches };
            let rebased = rebase(patches, &unseen, view.document.len()).map(|Rebased { splices, gone }| Patches {
                splices,
                gone: ids_at(gone, view.history.removed_since(base.unwrap_or(current))),
            });
            documents.note_patched(env.now, doc);
            rebased
        }
    }
}
