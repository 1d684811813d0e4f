//! Joining and dropping folders. The [`peer`](crate::peer) decides when.
//!
//! A folder is joined in one commit, from a neighbour's list of its documents. Each of those becomes incomplete, as if its
//! base were damaged, so the repair of damage fetches them, goes on after any interruption, and lets nobody go by them meanwhile.

use super::catalog::StoredMetadata;
use super::holding::Holding;
use super::journal;
use super::replacements::{do_without_base, drop_closed};
use super::state::{Documents, Parts};
use super::stranded::Fidelity;
use crate::change::{DocId, Index};
use crate::chronicle::Note;
use crate::env::Env;
use crate::naming::{Identity, sealed_by};
use crate::selection::Selection;
use crate::store::{Kind, Store};
use driftline_rules::Rule;
use driftline_text::Version;

impl Parts {
    /// Whether the document lies in the folders that are held.
    pub fn is_selected(&self, doc: DocId) -> bool {
        self.holding.selection.covers(self.identity(doc))
    }

    /// Whether it has just been joined, and its own base is yet to come.
    pub fn is_first_base_awaited(&self, doc: DocId) -> bool {
        self.holding.arriving.contains(&doc) && self.catalog[doc].is_damaged()
    }

    /// Whether it has just been joined, and could not be read since. Changes that die before its base has come get their old
    /// copy only after that.
    pub(super) fn is_unread(&self, doc: DocId) -> bool {
        let lacks_old_copy = || self.stranded.get(doc).is_some_and(|it| it.provenance.fidelity == Fidelity::Missing);
        self.holding.arriving.contains(&doc) && (self.catalog[doc].is_damaged() || lacks_old_copy())
    }

    /// The documents that cannot be read, but for those that are arriving.
    pub fn damaged(&self) -> impl Iterator<Item = DocId> {
        self.catalog.docs_where(|meta| meta.is_damaged()).filter(|doc| !self.holding.arriving.contains(doc))
    }
}

/// Whether the disk has only its name.
fn is_bare(documents: &Documents, doc: DocId) -> bool {
    let meta = &documents.catalog[doc];
    meta.base.at == Index(0) && meta.journal.is_empty() && documents.is_whole(doc) && !documents.stranded.contains(doc)
}

/// The last step of a start. A disk that holds no checkpoint can take up the `chosen` folders as it is.
pub fn settle(env: &mut Env, documents: &mut Documents, chosen: &Selection) {
    let (held, stored) = (documents.progress.held().index, Holding::load(&mut env.store).map(|it| it.selection));
    let before = stored.clone().unwrap_or_else(|| chosen.clone());
    let is_empty = |doc: DocId| {
        let was_dropped = documents.holding.dropped.contains(&doc) || !before.covers(documents.identity(doc));
        was_dropped && is_bare(documents, doc)
    };
    let (dropped, rest): (Vec<_>, Vec<_>) = documents.catalog.docs().partition(|&doc| is_empty(doc));
    dropped.into_iter().for_each(|doc| documents.parts.catalog.mark_absent(doc));
    let strays = rest.into_iter().filter(|&doc| !before.covers(documents.identity(doc)));
    // Damage has taken the commit that joined these, and left later ones.
    let strays = Vec::from_iter(strays.map(|doc| documents.identity(doc).clone()));
    let strays = Vec::from_iter(strays.iter().map(|it| Identity::recorded(sealed_by(it).unwrap_or(it))));
    for identity in strays.iter().flat_map(|it| [it.clone(), it.of_seals()]).filter(|_| held > Index(0)) {
        let doc = documents.intern(env, &identity);
        documents.parts.catalog.mark_incomplete(&mut env.store, doc, held);
    }
    let holding = &mut documents.parts.holding;
    holding.selection = before.union(&Selection::of_documents(strays.iter().map(|it| &**it)));
    holding.sought = holding.selection.clone();
    if stored.as_ref() != Some(&holding.selection) {
        holding.save(&mut env.store);
    }
}

/// Has the neighbours asked for whatever is `wanted`, and not held.
pub fn seek(documents: &mut Documents, wanted: &Selection) {
    let holding = &mut documents.parts.holding;
    holding.sought = holding.selection.union(wanted);
}

/// For a neighbour that holds `theirs` and is to join `part`: the documents that the held checkpoint may have edits of.
pub fn list(store: &mut Store, documents: &Documents, part: &Selection, theirs: &Selection) -> Vec<String> {
    let cut = &documents.progress.held().cut;
    let new =
        documents.catalog.docs_where(|it| it.exists() && part.covers(&it.identity) && !theirs.covers(&it.identity));
    let mut has_edits = |doc: DocId| {
        documents.catalog[doc].base.at > Index(0)
            || !documents.is_whole(doc)
            || journal::spans(store, doc).into_iter().any(|ids| cut.touches(ids))
    };
    new.filter(|&doc| has_edits(doc)).map(|doc| documents.identity(doc).to_string()).collect()
}

/// Adds `part` to what is held. The held checkpoint has edits there only of the `listed` documents.
pub fn join(env: &mut Env, documents: &mut Documents, part: &Selection, listed: &[Identity]) {
    let (before, held) = (documents.holding.selection.clone(), documents.progress.held().clone());
    let is_new = |identity: &str| part.covers(identity) && !before.covers(identity);
    documents.parts.holding.selection = before.union(part);
    documents.parts.holding.set_awaits_news(&mut env.store, held.index > Index(0));
    documents.parts.progress.all_but_markers = Default::default();
    for identity in listed.iter().filter(|it| is_new(it) && Rule::JoinByBase.holds()) {
        let doc = documents.intern(env, identity);
        documents.parts.holding.arriving.insert(doc);
        documents.parts.holding.dropped.remove(&doc);
        do_without_base(env, documents, doc, &held);
    }
    documents.holding.save(&mut env.store);
    env.counts.bump("folder joined");
}

/// A neighbour with all of this peer's folders has nothing more to send.
pub fn note_owed_nothing(store: &mut Store, documents: &mut Documents) {
    documents.parts.holding.set_awaits_news(store, false);
}

/// Forgets which documents were arriving, once the last has come.
pub fn note_arrivals(store: &mut Store, documents: &mut Documents) {
    let parts = &mut documents.parts;
    while parts.holding.arriving.first().is_some_and(|&doc| !parts.catalog.is_listed(doc) || !parts.is_unread(doc)) {
        parts.holding.arriving.pop_first();
        if parts.holding.arriving.is_empty() {
            parts.holding.save(store);
        }
    }
}

/// [`drop_all_but`], for a disk that has only been founded. It keeps no record of what goes.
pub fn narrow(store: &mut Store, kept: &Selection) {
    for number in store.numbers(Kind::Metadata) {
        let stored = store.try_load::<StoredMetadata>(Kind::Metadata.slot(number)).ok().flatten();
        if stored.is_some_and(|it| !kept.covers(&it.name)) {
            [Kind::Metadata, Kind::Base].into_iter().for_each(|kind| store.delete(kind.slot(number)));
        }
    }
    Holding { selection: kept.clone(), ..Holding::default() }.save(store);
}

/// Takes all but what is `kept` off the disk.
pub fn drop_all_but(env: &mut Env, documents: &mut Documents, kept: &Selection) {
    for doc in Vec::from_iter(documents.catalog.docs_where(|meta| meta.exists() && !kept.covers(&meta.identity))) {
        let journalled = journal::spans(&mut env.store, doc).into_iter().filter(|_| Rule::ForgetIds.holds());
        let ids = Version::from_iter(journalled).without(&documents.progress.held().cut);
        drop_closed(env, documents, doc, &ids);
        env.chronicler.tell(Note::Dropped(documents.identity(doc).text()));
        let parts = &mut documents.parts;
        parts.catalog[doc].told_level = Index(0);
        parts.catalog.mark_absent(doc);
        parts.holding.arriving.remove(&doc);
        parts.holding.dropped.insert(doc);
    }
    documents.parts.holding.selection = kept.clone();
    documents.holding.save(&mut env.store);
    env.counts.bump("folder dropped");
}
