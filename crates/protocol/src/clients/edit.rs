//! Saving a client's edit: as one change and its receipt, in one commit.
//!
//! An id that a receipt or a [`Stub`] knows never takes effect again. Receipts can go with a disk, so an edit that names a
//! run, or a base, which belongs to one run, takes effect only in that. Any other leaves a stub with the fleet.

use super::crossed;
use super::lines::on_a_new_line;
use super::rebase::{Rebased, ids_at, rebase, without_the_unchanged};
use super::retry::{Attempt, answer_retry, deny, refuse};
use crate::api::{Passage, Rejection, Reply, Revision, RunId};
use crate::change::{DocId, MAX_NAME_BYTES};
use crate::documents::{Documents, Patches};
use crate::env::Env;
use crate::first::First;
use crate::naming::Identity;
use crate::recovery::Recovery;
use crate::reports::Reports;
use crate::seals::{Intent, Issuer, Sight, TYPING_PAUSE};
use crate::stub::{RequestHash, Stub};
use crate::time::Time;
use driftline_text::Splice;
use serde::Serialize;
use std::ops::Range;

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
    /// A retry names the same `run`. A script whose counter has gone back with its disk names another, and means a new edit.
    pub fn hash(&self, doc: &str, id: &str, run: Option<RunId>) -> RequestHash {
        match run.filter(|_| self.base().is_none()) {
            Some(run) => RequestHash::of(doc, id, &(self, run.0)),
            None => RequestHash::of(doc, id, self),
        }
    }

    /// Whether it names no base, and its `attempt` no run. It could then take effect in any run.
    pub fn is_bare(&self, attempt: &Attempt) -> bool {
        attempt.run.is_none() && self.base().is_none()
    }

    fn ends_a_line(&self) -> bool {
        match self {
            Draft::Patches(_, patches) => patches.iter().any(|it| it.inserted.contains('\n')),
            Draft::Append(text) | Draft::Lines(text) => text.contains('\n'),
        }
    }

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
    attempt: Attempt,
    draft: Draft,
) -> Result<Reply, Rejection> {
    let (is_bare, Attempt { id, run }) = (draft.is_bare(&attempt), attempt);
    if !(1..=MAX_NAME_BYTES).contains(&id.len()) {
        return Err(Rejection::BadId);
    }
    let name = documents.identity(doc).clone();
    let hash = || draft.hash(&name, &id, run);
    if let Some(answer) = answer_retry(env, documents, reports, doc, &id, || Some(hash())) {
        return answer;
    } else if draft.base().is_some_and(|base| !documents.catalog[doc].is_of_this_run(base)) {
        return Err(deny(env, reports, doc, &id, Rejection::BaseTooOld));
    } else if run.is_some_and(|run| run != reports.run.id) {
        return Err(deny(env, reports, doc, &id, Rejection::RunEnded));
    }
    // Two lives of a reverted machine may write the same line under the same ids. Only their requests then differ.
    let leaves_a_stub = is_bare || draft.ends_a_line();
    let (request, maybe_saved_before) = (leaves_a_stub.then(hash), is_bare && reports.may_lack_receipts(env));

    let (issuer, current) = (issuer.into(), documents.catalog[doc].revision);
    let key_base = draft.base().filter(|_| matches!(&draft, Draft::Patches(_, patches) if is_one_key(patches)));
    let patches = patches_of(env, documents, doc, draft, issuer.author.is_some().then_some(issuer.intent));
    let (patches, mut crossed) = patches.map_err(|why| if is_bare { refuse(env, reports, why) } else { why })?;
    let has_met_a_change = !crossed.is_empty();
    let intent = match issuer.intent {
        intent if crossed.is_empty() => intent,
        Intent::Plain => Intent::Late(&crossed),
        Intent::Late(own) | Intent::Undoing(own) => {
            crossed.extend_from_slice(own);
            if let Intent::Late(_) = issuer.intent { Intent::Late(&crossed) } else { Intent::Undoing(&crossed) }
        }
        // Its plan must be made again.
        Intent::Restoring | Intent::Settling(_) | Intent::Entry => return Err(Rejection::BaseTooOld),
    };
    let (revision, ids) = Issuer { intent, ..issuer }.issue(env, documents, doc, patches, &id)?;
    key_base.into_iter().for_each(|base| documents.note_key(env.now, doc, current, base, has_met_a_change));
    reports.listen(env, documents);

    let is_resent = reports.run.note_saved(&mut env.store, doc, &name, &id, ids);
    let request = if is_resent && !is_bare { Some(RequestHash::of_resent(&name, &id)) } else { request };
    if let Some(request) = request {
        reports.file_stub(env, documents, Stub::new(&name, request, First(ids)));
    }
    Ok(Reply::Saved { revision, ids, maybe_saved_before })
}

/// The draft as it applies to the visible text, and the passages in which it has [`crossed`] changes since its base.
/// An edit to a hidden document has no `intent`.
fn patches_of(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    draft: Draft,
    intent: Option<Intent>,
) -> Result<(Patches, Vec<Passage>), Rejection> {
    match draft {
        Draft::Append(text) => {
            let position = documents.view(env, doc)?.document.len();
            Ok((vec![Splice { position, deleted: 0, inserted: text.into() }].into(), Vec::new()))
        }
        Draft::Lines(text) => {
            let text = on_a_new_line(&documents.view(env, doc)?.document, text);
            patches_of(env, documents, doc, Draft::Append(text), intent)
        }
        Draft::Patches(_, patches) if patches.len() > MAX_PATCHES => Err(Rejection::TooLarge),
        Draft::Patches(base, patches) => {
            documents.view(env, doc)?;
            let placed = place(env.now, documents, doc, base, patches, intent);
            documents.note_patched(env.now, doc);
            placed
        }
    }
}

fn is_one_key(patches: &[Splice]) -> bool {
    matches!(patches, [it] if it.deleted + it.inserted.chars().take(2).count() == 1)
}

/// The document must have a view.
fn place(
    now: Time,
    documents: &Documents,
    doc: DocId,
    base: Option<Revision>,
    patches: Vec<Splice>,
    intent: Option<Intent>,
) -> Result<(Patches, Vec<Passage>), Rejection> {
    let (current, view) = (documents.catalog[doc].revision, documents.views.get(doc).expect("it was just used"));
    let mut unseen = match base.filter(|&base| base != current) {
        Some(base) => view.history.shifts_since(base, current).ok_or(Rejection::BaseTooOld)?,
        None => Vec::new(),
    };
    let quotes = view.history.quotes_of(&mut unseen);
    // A typist who does not wait for answers has not seen their own last keys, and the slower the peer, the more of them.
    let may_type_ahead = matches!(intent, Some(Intent::Plain)) && is_one_key(&patches) && view.watchers > 0;
    let own_keys = base.filter(|_| may_type_ahead).and_then(|base| view.history.keys_ahead_of(base, now, TYPING_PAUSE));
    // Any other edit is a program's, which has chosen what to type anew.
    let may_be_a_paste = matches!(intent, Some(Intent::Plain));
    let patches = if may_be_a_paste { without_the_unchanged(patches, &unseen, &view.document)? } else { patches };
    let is_a_key = is_one_key(&patches);
    let rebased = rebase(patches, &unseen, view.document.len())?;
    let is_recent = || base.is_none_or(|base| view.history.was_current(base, now, TYPING_PAUSE));
    let sight = match intent {
        None => None,
        Some(_) if own_keys.is_some() => Some(Sight::Live),
        Some(Intent::Restoring) => Some(Sight::Planned),
        Some(_) if (view.watchers > 0 || is_a_key) && is_recent() => Some(Sight::Live),
        Some(_) => Some(Sight::Blind),
    };
    let passages = |sight, spared: Option<&[bool]>| {
        let has_a_rival = |place: &Range<usize>| spared.is_none_or(|it| crossed::has_a_rival(place, &unseen, it));
        crossed::passages(&rebased, &view.document, &quotes, sight, &documents.renumberings, has_a_rival)
    };
    // Such a typist is no live one beside a colleague's change that has stood for seconds. But on a starved peer most have, so
    // only words are compared.
    let old = unseen.len().saturating_sub(view.history.count_recent(now, TYPING_PAUSE));
    let spared = Vec::from_iter(own_keys.iter().flatten().enumerate().map(|(at, &is_own)| is_own || at >= old));
    let mut crossed = if spared.contains(&false) { passages(Sight::Planned, Some(&spared))? } else { Vec::new() };
    if let Some(sight) = sight.filter(|_| crossed.is_empty()) {
        crossed = passages(sight, own_keys.as_deref())?;
    }
    let Rebased { splices, gone, .. } = rebased;
    let gone = ids_at(gone, view.history.removed_since(base.unwrap_or(current)));
    Ok((Patches { splices, gone }, crossed))
}
