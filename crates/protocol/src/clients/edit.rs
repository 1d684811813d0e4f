//! Saving a client's edit: as one change and its receipt, in one commit.

use super::rebase::rebase;
use crate::api::{Rejection, Reply, Revision};
use crate::change::{DocId, MAX_NAME_BYTES};
use crate::documents::Documents;
use crate::env::Env;
use crate::recovery::Recovery;
use crate::reports::Reports;
use driftline_text::Splice;

const MAX_PATCHES: usize = 10_000;

/// What a client wants done to a text.
pub enum Draft {
    /// These, one after the other, to the text of that revision, or else to the current one.
    Patches(Option<Revision>, Vec<Splice>),
    /// This, at the end.
    Append(String),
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
    recovery.issue(env, documents, reports, doc, Vec::new(), None).map(|_| Reply::Done)
}

/// Unless an edit of that `id` is saved already. Either way the reply is the first one.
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
        return Ok(Reply::Saved { revision: receipt.revision, ids: receipt.ids });
    }
    let splices = splices_of(env, documents, doc, draft)?;
    let (revision, ids) = recovery.issue(env, documents, reports, doc, splices, Some(&id))?;
    reports.receipts.file(&mut env.store, env.now, id, doc, ids, revision);
    Ok(Reply::Saved { revision, ids })
}

/// The draft as it applies to the visible text.
fn splices_of(env: &mut Env, documents: &mut Documents, doc: DocId, draft: Draft) -> Result<Vec<Splice>, Rejection> {
    match draft {
        Draft::Append(text) => {
            Ok(vec![Splice { position: documents.view(env, doc)?.document.len(), deleted: 0, inserted: text.into() }])
        }
        Draft::Patches(_, patches) if patches.len() > MAX_PATCHES => Err(Rejection::TooLarge),
        Draft::Patches(base, patches) => {
            let current = documents.catalog[doc].revision;
            let view = documents.view(env, doc)?;
            let unseen = match base.filter(|&base| base != current) {
                Some(base) => view.history.shifts_since(base, current).ok_or(Rejection::BaseTooOld)?,
                None => Vec::new(),
            };
            rebase(patches, &unseen, view.document.len())
        }
    }
}
