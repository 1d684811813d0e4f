//! Which changes go into the [record of own changes](super::own_changes), and when.

use super::state::Documents;
use super::{journal, stranded};
use crate::change::{Change, DocId};
use crate::env::Env;
use crate::naming::{has_the_names, is_hidden};

/// Others' deletes are noted if they take this many characters, or any of this peer's.
const FEWEST_DELETED: u64 = 8;

fn is_recorded(identity: &str) -> bool {
    !is_hidden(identity) || has_the_names(identity)
}

/// From now on. A new record begins with the changes that are still in journals, which the fleet may lack too.
pub(super) fn keep_own_changes(env: &mut Env, documents: &mut Documents) {
    if !documents.own_changes.is_kept() && documents.own_changes.keep(&mut env.store) {
        let docs =
            documents.catalog.docs().filter(|&doc| is_recorded(documents.identity(doc)) && documents.is_whole(doc));
        Vec::from_iter(docs).into_iter().for_each(|doc| record_journal(env, documents, doc));
    }
}

fn record_journal(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let (journalled, stranded) = (journal::changes(&mut env.store, doc), stranded::changes(&mut env.store, doc));
    if !journalled.iter().chain(&stranded).any(|change| documents.is_ours(change.span())) {
        return;
    }
    // Beside a preview, the journal may name text that the base lacks.
    let mut text = documents.previews.get(doc).is_none().then(|| documents.load_base(env, doc)).flatten();
    let identity = documents.identity(doc).clone();
    let in_journal = journalled.len();
    for (at, change) in journalled.into_iter().chain(stranded).enumerate() {
        text.take_if(|_| at == in_journal);
        text.iter_mut().for_each(|text| change.apply_to(text));
        if documents.is_ours(change.span()) {
            documents.own_changes.push_own(&mut env.store, (doc, &identity), &change, text.as_ref(), false);
        } else {
            record_deletes(env, documents, doc, &change);
        }
    }
}

/// For a change that was just made on the view.
pub(super) fn record_own(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    if documents.own_changes.is_kept() && is_recorded(documents.identity(doc)) {
        let (identity, is_restore) = (documents.identity(doc).clone(), env.chronicler.restoring == Some(doc));
        let text = documents.parts.views.get(doc).map(|it| &*it.document);
        documents.own_changes.push_own(&mut env.store, (doc, &identity), change, text, is_restore);
    }
}

/// For a neighbour's change. Once cleanup has taken its markers, nothing else says who made a delete.
pub(super) fn record_deletes(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    let matters = || {
        change.targets().any(|ids| documents.is_ours(ids))
            || change.targets().fold(0, |sum, ids| ids.len.saturating_add(sum)) >= FEWEST_DELETED
    };
    if documents.own_changes.is_kept()
        && matters()
        && !documents.is_ours(change.span())
        && !is_hidden(documents.identity(doc))
    {
        let identity = documents.identity(doc).clone();
        env.relaying(|env| documents.own_changes.push_deletes(&mut env.store, &identity, change));
    }
}

/// What `act` changes is recorded as doing nothing, since a thief may have ordered it.
pub fn by_order<T>(documents: &mut Documents, act: impl FnOnce(&mut Documents) -> T) -> T {
    documents.own_changes.is_ordered = true;
    let result = act(documents);
    documents.own_changes.is_ordered = false;
    result
}

/// Their ids may be those of this disk's other life.
pub fn forget_own_changes(env: &mut Env, documents: &mut Documents) {
    documents.own_changes.forget(&mut env.store);
}
