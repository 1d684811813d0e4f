//! Saying what became of an edit that a client may have sent before: saved, lost, not saved, or in doubt.

use super::read::shows;
use crate::api::{Rejection, Reply, RunId};
use crate::change::DocId;
use crate::documents::{Documents, renew_revisions, with_visible};
use crate::env::Env;
use crate::reports::{FirstTry, Reports, is_undone};
use crate::stub::RequestHash;
use driftline_text::Document;
use rand::Rng;

/// How a client's edit is told from its retries.
pub struct Attempt {
    /// The client's own name for the edit.
    pub id: String,
    /// The only run in which it may take effect.
    pub run: Option<RunId>,
}

#[cfg(test)]
impl From<&str> for Attempt {
    fn from(id: &str) -> Attempt {
        Attempt { id: id.into(), run: None }
    }
}

/// For any sign of a revert. The peer may have saved edits since the moment that it remembers, so no request from before
/// now may take effect.
pub fn begin_run(env: &mut Env, documents: &mut Documents, reports: &mut Reports) {
    reports.run.id = RunId(env.rng.random::<u64>() ^ documents.streams.fresh_seed());
    renew_revisions(env, documents, reports.run.id.0);
}

/// Says whether an edit was saved, and changes no text.
pub fn recall(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    Attempt { id, run }: Attempt,
) -> Result<Reply, Rejection> {
    answer_retry(env, documents, reports, doc, &id, || None).unwrap_or_else(|| {
        let is_of_this_run = run == Some(reports.run.id);
        Err(if is_of_this_run { Rejection::NoSuchEdit } else { deny(env, reports, doc, &id, Rejection::NoSuchEdit) })
    })
}

/// None if neither a receipt nor a stub knows the id.
pub fn answer_retry(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    id: &str,
    request: impl FnOnce() -> Option<RequestHash>,
) -> Option<Result<Reply, Rejection>> {
    let first_try = reports.first_try(env, documents, doc, id, request)?;
    Some(answer_for(env, documents, doc, first_try))
}

fn answer_for(env: &mut Env, documents: &mut Documents, doc: DocId, first_try: FirstTry) -> Result<Reply, Rejection> {
    let (ids, revision) = match first_try {
        FirstTry::Lost => return Err(Rejection::EditLost),
        FirstTry::Saved(ids, revision) => (ids, revision),
        FirstTry::MaybeWrittenOff(ids, revision, intent) => {
            // Unless it is known what the edit did, only its text can show that it was kept.
            let (inserts, targets) =
                intent.map_or((true, Default::default()), |it| (!it.inserts.is_empty(), it.targets));
            let look = |documents: &Documents, copy: &Document| is_undone(documents, copy, ids, inserts, &targets);
            if with_visible(env, documents, doc, look).ok_or(Rejection::Damaged)? {
                env.counts.bump("retry of what a write-off may have taken");
                return Err(Rejection::MaybeWrittenOff);
            }
            (ids, revision)
        }
    };
    env.counts.bump(if revision.is_some() { "retry of a saved edit" } else { "retry known by its stub" });
    // A stub has no revision, so its answer waits until the present one has the edit.
    let present = || shows(documents, doc, ids).then_some(documents.catalog[doc].revision);
    Ok(Reply::Saved {
        revision: revision.or_else(present).ok_or(Rejection::Joining)?,
        ids: ids.0,
        maybe_saved_before: false,
    })
}

/// For an unknown id that an earlier run may have been sent: `not_saved`, unless receipts may be gone.
pub(super) fn deny(env: &Env, reports: &mut Reports, doc: DocId, id: &str, not_saved: Rejection) -> Rejection {
    if reports.may_lack_receipts(env) {
        return Rejection::InDoubt(Box::new(not_saved));
    }
    reports.run.note_denial(doc, id);
    not_saved
}

/// For an unknown id whose edit cannot be made now. That says nothing of an earlier try, if its receipt may be gone.
pub fn refuse(env: &Env, reports: &Reports, why: Rejection) -> Rejection {
    use Rejection::*;
    // These ask for another try, or would have refused the first one too.
    let says_nothing = matches!(
        why,
        Joining | Damaged | NamesDamaged | BadName | BadId | ReadOnly | TooLarge | TooScattered | InDoubt(_)
    );
    if !says_nothing && reports.may_lack_receipts(env) { InDoubt(Box::new(why)) } else { why }
}
