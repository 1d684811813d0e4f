//! Handing back the text of a document that was emptied from the trash while this peer edited, renamed or restored it.
//!
//! An emptying does not wait for a removed peer, so that peer's work on the document is stranded when it returns. Catching up
//! then takes the rest of the text, perhaps before the names say why. So the text is put aside first. It becomes a loss if an
//! emptying turns out to have taken it, and is dropped once the work is home and the text still stands.

use super::entry::{Seen, State};
use super::state::Names;
use super::table::Place;
use crate::change::{DocId, Index};
use crate::documents::{Documents, look_at, stranded};
use crate::env::Env;
use crate::naming::{FORKS, is_hidden};
use crate::retyped::Retyped;
use crate::store::{Kind, Slot, Store};
use driftline_rules::Rule;
use driftline_text::{Document, Edit, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A row of [`Record`]s.
const TEXTS: Slot = Kind::Losses.slot(9);

/// A document as it read here.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Its number on this disk.
    pub doc: DocId,
    /// Those of the `runs` that the fleet had.
    pub shared: Vec<Span>,
    /// The ids of the text, from left to right.
    pub runs: Vec<Span>,
    /// All of it.
    pub text: String,
    /// What the fleet had, and stranded changes have deleted.
    pub deleted: Vec<Span>,
}

impl Record {
    /// Whether nothing that was done here keeps the document. A stranded line that crosses an emptying lists it again. If none has,
    /// and the text has no stranded edit, then the line had come home before, as when this disk is a backup, and was overruled.
    pub fn is_overruled(&self, documents: &Documents, names: &Names) -> bool {
        names.state(documents.identity(self.doc)) == State::Emptying
            && self.deleted.is_empty()
            && Version::from(self.shared.clone()).includes(&self.runs.clone().into())
    }

    /// Whether an emptying names just the `shared` characters, with or without the `deleted` ones. If not, a person may have
    /// deleted some of them before it.
    pub fn was_emptied_as_it_is(&self, documents: &Documents, names: &Names) -> bool {
        let texts = [self.shared.clone(), [&self.shared[..], &self.deleted].concat()];
        let ids = texts.map(|runs| Seen::of("", documents.renumberings.first_runs(runs)).ids);
        let mut entries = names.place(documents.identity(self.doc)).into_iter().flat_map(|place| &place.entries);
        entries.any(|(_, entry)| entry.state == State::Emptying && ids.contains(&entry.seen.ids))
    }
}

#[derive(Default)]
struct Aside {
    /// The ids of the text that the fleet had. An emptying takes them all. If there are none, no text is kept.
    shared: Vec<Span>,
    /// A line has told of an emptying, though someone may have replaced it since.
    is_crossed: bool,
    /// The newest checkpoint when the work on it was no longer stranded.
    home_at: Option<Index>,
    /// The checkpoint that it showed when its text was last found standing.
    checked_at: Option<Index>,
}

/// The texts that are put aside.
pub struct Rescuer {
    aside: BTreeMap<DocId, Aside>,
    /// The documents that a stranded line keeps, as of this edition of the names and so many stranded changes.
    kept: ((u64, usize), Vec<DocId>),
}

impl Rescuer {
    /// A record that damage has hit is left out.
    pub fn open(store: &mut Store) -> Rescuer {
        let _only_spare_copies = store.close_holes(TEXTS);
        let records = store.load_each::<Record>(TEXTS).into_iter().flatten();
        let aside = records.map(|Record { doc, shared, .. }| (doc, Aside { shared, ..Aside::default() })).collect();
        Rescuer { aside, kept: Default::default() }
    }

    /// Whether the store has a text of this document put aside.
    pub fn has_text_of(&self, doc: DocId) -> bool {
        self.aside.get(&doc).is_some_and(|it| !it.shared.is_empty())
    }

    /// Must follow every withdrawal, and come before an old copy is let go. It costs nothing unless changes are stranded.
    pub fn put_aside(&mut self, env: &mut Env, documents: &mut Documents, names: &mut Names) {
        if documents.stranded.is_empty() || !Rule::HandBackEmptied.holds() {
            return;
        }
        names.refresh(env, documents);
        let (stable, grounds) = (documents.stability.stable(), (names.edition(), documents.stranded.count()));
        let source = documents.catalog.find(&names.identity());
        let has_stranded_lines = source.is_some_and(|doc| documents.stranded.contains(doc));
        if !has_stranded_lines {
            self.kept = Default::default();
        } else if self.kept.0 != grounds {
            self.kept = (grounds, kept_by_stranded_lines(documents, names));
        }
        // The leader acts only on a line that is stable.
        let knows_the_lines = !has_stranded_lines
            && source.map_or(documents.progress.held().index >= stable, |doc| documents.is_current(doc));
        let edited = documents.stranded.docs().filter(|&doc| {
            let identity = documents.identity(doc);
            // Any line may have taken the place of an emptying's.
            let may_be_emptied = !knows_the_lines || names.place(identity).is_some_and(|it| !it.entries.is_empty());
            // Until it has caught up, its old copy has the text.
            may_be_emptied && !is_hidden(identity) && documents.shown(doc).index >= stable
        });
        for doc in Vec::from_iter(edited.chain(self.kept.1.iter().copied())) {
            self.aside.entry(doc).or_insert_with(|| {
                let (runs, text) =
                    look_at(env, documents, doc, |it| (it.runs(0..it.len()), it.text())).unwrap_or_default();
                let shared = shared_part(documents, doc, runs.clone());
                if !shared.is_empty() {
                    let deleted = shared_part(documents, doc, stranded_deletes(env, documents, doc));
                    env.store.push(TEXTS, &Record { doc, shared: shared.clone(), runs, text, deleted });
                }
                Aside { shared, ..Aside::default() }
            });
        }
    }

    /// Gives up the texts that an emptying has taken, to be reported in the same commit. Drops those that are safe.
    pub fn take_emptied(&mut self, env: &mut Env, documents: &mut Documents, names: &mut Names) -> Vec<Record> {
        if self.aside.is_empty() {
            return Vec::new();
        }
        names.refresh(env, documents);
        let source = documents.catalog.find(&names.identity());
        // For each document that is done with, whether it was emptied.
        let mut done = BTreeMap::new();
        for (&doc, aside) in &mut self.aside {
            if !documents.catalog.is_listed(doc) || !documents.catalog[doc].exists() {
                done.insert(doc, false);
                continue;
            }
            aside.is_crossed |= names.place(documents.identity(doc)).is_some_and(Place::has_an_emptying);
            if source.into_iter().chain([doc]).any(|doc| documents.stranded.contains(doc)) {
                (aside.home_at, aside.checked_at) = (None, None);
                continue;
            }
            let home_at = *aside.home_at.get_or_insert(documents.progress.newest().index);
            let (is_settled, shown) = (documents.progress.purged().index > home_at, documents.shown(doc).index);
            let is_due = (aside.checked_at.replace(shown) != Some(shown) || is_settled)
                && (aside.is_crossed || !put_back_among(env, documents, names, doc, &aside.shared).is_empty());
            let is_gone = |it: &Document| aside.shared.iter().all(|&ids| it.stretches_of(ids).is_empty());
            let is_emptied = is_due && look_at(env, documents, doc, is_gone) == Ok(true);
            if is_emptied || is_settled {
                done.insert(doc, is_emptied);
            }
        }
        if done.is_empty() {
            return Vec::new();
        }
        self.aside.retain(|doc, _| !done.contains_key(doc));
        let (records, mut emptied) = (env.store.load_each::<Record>(TEXTS), Vec::new());
        env.store.delete(TEXTS);
        for record in records.into_iter().flatten() {
            match done.get(&record.doc) {
                None => env.store.push(TEXTS, &record),
                Some(true) => emptied.push(record),
                Some(false) => {}
            }
        }
        emptied
    }
}

/// Those of `ids` that another peer has put back or has deleted, after an emptying.
fn put_back_among(env: &mut Env, documents: &mut Documents, names: &Names, doc: DocId, ids: &[Span]) -> Version {
    let (notes, identity) = (documents.catalog.find(names.closings().current(FORKS)), documents.identity(doc).clone());
    let retyped = notes.and_then(|notes| Retyped::read(env, documents, notes, &identity).ok());
    let found = retyped.map(|it| it.settled().intersection(&ids.to_vec().into())).unwrap_or_default();
    let write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index);
    write_offs.iter().fold(found, |found, it| found.without(&it.ids))
}

fn kept_by_stranded_lines(documents: &Documents, names: &Names) -> Vec<DocId> {
    let keeps = |place: &Place| {
        place.entries.iter().any(|(id, entry)| entry.state == State::Live && documents.stranded.touches((*id).into()))
    };
    let kept = names.table.places.iter().filter(|(_, place)| keeps(place));
    kept.filter_map(|(identity, _)| documents.catalog.find(identity))
        .filter(|&doc| documents.catalog[doc].exists())
        .collect()
}

/// The ids that the document's stranded changes delete.
pub fn stranded_deletes(env: &mut Env, documents: &Documents, doc: DocId) -> Vec<Span> {
    let changes = if documents.stranded.contains(doc) { stranded::changes(&mut env.store, doc) } else { Vec::new() };
    let mut ids = Vec::new();
    for edit in changes.iter().flat_map(|it| &it.edits) {
        if let Edit::Delete { targets, .. } = edit {
            ids.extend(targets.iter().copied());
        }
    }
    ids
}

/// Those of these ids that are not stranded.
fn shared_part(documents: &Documents, doc: DocId, runs: Vec<Span>) -> Vec<Span> {
    let Some(stranded) = documents.stranded.get(doc) else { return runs };
    Version::from_iter(runs).without(&stranded.ids).spans().collect()
}
