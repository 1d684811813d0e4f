//! The table of names, kept in step with the documents and the ledger. Nothing here is saved.

use super::entry::{Entry, Seen, State};
use super::spelling::{check_form, composed, looks};
use super::table::{Place, Table};
use crate::api::{Known, Rejection, Revision};
use crate::change::{DocId, is_valid_name};
use crate::documents::{Catalog, Documents, look_at};
use crate::env::Env;
use crate::hidden;
use crate::identity::PeerId;
use crate::ledger::{Closings, Ledger};
use crate::naming::{
    Identity, NAMES, TYPISTS, has_the_names, identity_of, is_hidden, label_of, parts_of, pinned, sealed_by,
    table_identity, unpinned,
};
use crate::selection::{Selection, folder_of};
use driftline_text::Id;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

/// A retry by name is looked for among so many documents that had the name. A log that is put aside daily has thousands.
const FORMER_BEARERS: usize = 8;

/// What every document is called.
#[derive(Default)]
pub struct Names {
    closings: Closings,
    /// Of the hidden document that has the lines. It rises each time that is given up.
    generation: u64,
    /// That document, if it exists, and how it stood when it was read: its revision, and whether it was damaged.
    source: Option<(DocId, Revision, bool)>,
    is_unreadable: bool,
    entries: Vec<(Id, Entry)>,
    pub(super) table: Table,
    is_stale: bool,
    /// How often the table has been made.
    edition: u64,
    /// The folders that the user has named.
    asked_for: Selection,
    /// The folders that lists show: those, and what they have been renamed to.
    chosen: Selection,
    /// The live documents, by the hashes of how their names look. It is made when a new name is first checked.
    by_look: Option<BTreeSet<(u32, DocId)>>,
    /// See [`Names::not_live`]. It is made when that is first asked.
    not_live: Option<Arc<[(DocId, Entry)]>>,
    /// Of the documents in the trash, each as of a revision.
    hashes: FxHashMap<DocId, (Revision, Seen)>,
}

fn hashes_of(looks: &[String; 2]) -> [u32; 2] {
    looks.each_ref().map(|look| FxBuildHasher.hash_one(look) as u32)
}

impl Names {
    /// The documents that have been given up.
    pub fn closings(&self) -> &Closings {
        &self.closings
    }

    /// Takes in the ledger's closings.
    pub fn read_ledger(&mut self, ledger: &Ledger) {
        self.is_stale |= self.closings.read(ledger);
    }

    /// Must come between any change to the documents and the next question. It costs next to nothing if no name has changed.
    pub fn refresh(&mut self, env: &mut Env, documents: &mut Documents) {
        for doc in documents.take_come_or_gone() {
            self.not_live = None;
            let (catalog, identity) = (&documents.catalog, documents.identity(doc));
            self.is_stale = self.is_stale
                || has_the_names(identity)
                || !(catalog[doc].exists() && self.table.admit(identity, catalog, &self.closings));
            if let Some(mut by_look) = self.by_look.take() {
                by_look.extend(hashes_of(&looks(self.name_of(identity))).map(|hash| (hash, doc)));
                self.by_look = Some(by_look);
            }
        }
        let as_it_is = |doc: DocId| (doc, documents.catalog[doc].revision, documents.catalog[doc].is_damaged());
        if !std::mem::take(&mut self.is_stale) && self.source.is_none_or(|source| source == as_it_is(source.0)) {
            return;
        }
        let is_past = |generation| self.closings.is_closed(&identity_of(NAMES, generation));
        self.generation = (0..).find(|&generation| !is_past(generation)).expect("not all are closed");
        let source =
            documents.catalog.find(&self.identity()).filter(|&doc| documents.catalog[doc].exists()).map(as_it_is);
        if std::mem::replace(&mut self.source, source) != source || source.is_none() {
            let lines = match source {
                Some((doc, ..)) => hidden::lines(env, documents, doc),
                None if self.generation == 0 => Ok(Vec::new()),
                None => Err(Rejection::Damaged),
            };
            self.is_unreadable = lines.is_err();
            if let Ok(lines) = lines {
                self.entries = lines.iter().filter_map(|line| Some((line.id, Entry::parse(&line.text)?))).collect();
            }
        }
        self.table = Table::of(&self.entries, &documents.catalog, &self.closings);
        self.follow_renamed_folders();
        (self.by_look, self.not_live, self.edition) = (None, None, self.edition + 1);
    }

    /// From now on lists show only these folders, and no name can be given outside them.
    pub fn choose(&mut self, folders: &Selection) {
        (self.asked_for, self.by_look, self.edition) = (folders.clone(), None, self.edition + 1);
        self.follow_renamed_folders();
    }

    /// Each former name of a folder, with a document that is in that folder now, or was when it was trashed.
    fn former_folders(&self) -> impl Iterator<Item = (&str, &str)> {
        let counting = self.table.places.values().filter_map(|place| place.entries.first());
        counting.flat_map(|(_, entry)| entry.folder_was.split_terminator('/').map(|former| (former, &*entry.name)))
    }

    /// An [`Entry::folder_was`] for the documents of a folder that is being renamed.
    pub(super) fn with_former_names(&self, folder: &str) -> Arc<str> {
        let former = self.former_folders().filter(|(_, name)| folder_of(name) == folder).map(|(former, _)| former);
        Vec::from_iter(BTreeSet::from_iter(former.chain([folder]))).join("/").into()
    }

    /// The present names of the folders that have had this one, at any depth, and still have a document from then.
    pub fn folders_once_called(&self, folder: &str) -> BTreeSet<String> {
        let counting = self.table.places.values().filter_map(|place| place.entries.first());
        counting.flat_map(|(_, entry)| entry.folder_moves.names_for(folder)).collect()
    }

    fn follow_renamed_folders(&mut self) {
        self.chosen = self.with_renamed(&self.asked_for);
    }

    fn with_renamed(&self, asked_for: &Selection) -> Selection {
        let was_asked_for = |former: &str| asked_for.folders().is_some_and(|folders| folders.contains(former));
        let renamed = self.former_folders().filter(|(former, _)| was_asked_for(former));
        asked_for.union(&Selection::of_folders(renamed.map(|(_, name)| folder_of(name))))
    }

    /// The folders that lists show.
    pub fn chosen(&self) -> &Selection {
        &self.chosen
    }

    /// Fails unless this name lies in a chosen folder.
    pub fn require_chosen(&self, name: &str) -> Result<(), Rejection> {
        self.chosen.has_name(name).then_some(()).ok_or(Rejection::NotHeld)
    }

    /// It changes whenever [`Names::chosen_with_moved`] may have.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// The chosen folders, and the documents that were created elsewhere and lie in them now, or did when they were trashed.
    pub fn chosen_with_moved(&self) -> Selection {
        self.with_moved(&self.chosen)
    }

    /// The same for a peer whose user has asked for these folders.
    pub fn needs_of(&self, asked_for: &Selection) -> Selection {
        self.with_moved(&self.with_renamed(asked_for))
    }

    fn with_moved(&self, chosen: &Selection) -> Selection {
        let moved = self.table.places.iter().filter(|(_, place)| chosen.has_name(&place.name));
        let moved = Vec::from_iter(moved.map(|(identity, _)| &**identity).filter(|it| !chosen.covers(it)));
        let homes = BTreeSet::from_iter(moved.iter().map(|it| folder_of(parts_of(it).0)));
        let typists = homes.iter().map(|home| self.closings.current(&table_identity(TYPISTS, Some(home))).to_string());
        let typists = Vec::from_iter(typists);
        chosen.union(&Selection::of_documents(moved.into_iter().chain(typists.iter().map(String::as_str))))
    }

    /// That of the hidden document which has the lines.
    pub fn identity(&self) -> Identity {
        Identity::new(NAMES, self.generation)
    }

    /// While the lines cannot be read, any name may be another document's.
    pub fn require_readable(&self) -> Result<(), Rejection> {
        if self.is_unreadable { Err(Rejection::NamesDamaged) } else { Ok(()) }
    }

    /// The identity that a client means by a name or a [pinned] identity. For a free name, the one that a new document gets.
    pub fn resolve(&self, catalog: &Catalog, doc: &str) -> Result<Identity, Rejection> {
        if let Some(identity) = unpinned(doc) {
            return Ok(Identity::recorded(self.closings.current(identity)));
        } else if !is_valid_name(doc) {
            return Err(Rejection::BadName);
        }
        self.require_readable()?;
        Ok(self.bearer(catalog, doc).cloned().unwrap_or_else(|| {
            let is_used = |it: &str| catalog.has(it) || self.place(it).is_some() || self.closings.is_closed(it);
            let mut identities = (0..).map(|generation| Identity::new(&composed(doc), generation));
            identities.find(|identity| !is_used(identity)).expect("not all are used")
        }))
    }

    fn bearer<'a>(&'a self, catalog: &'a Catalog, name: &str) -> Option<&'a Identity> {
        let bearer = |name: &str| self.table.bearer(name, catalog, &self.closings);
        bearer(name).or_else(|| bearer(&composed(name)))
    }

    /// The other documents that an earlier try of a request for `doc` may have reached. Those that this disk has
    /// `noted` are among them. The lines stand in for its notes if it is old.
    pub fn meant_before(&self, catalog: &Catalog, doc: &str, mut noted: Vec<DocId>) -> Vec<DocId> {
        let mut identities = Vec::from_iter(self.table.former_bearers(&composed(doc)).iter().take(FORMER_BEARERS));
        let now = self.resolve(catalog, doc).ok();
        identities.extend(now.iter().flat_map(|now| self.closings.forebears(now)).map(|(closed, _)| closed));
        noted.extend(identities.into_iter().filter_map(|it| catalog.find(it)));
        noted.extend(catalog.find(doc).filter(|_| is_valid_name(doc)));
        noted.retain(|&it| catalog.has_number(it) && Some(&catalog[it].identity) != now.as_ref());
        noted
    }

    pub(super) fn place(&self, identity: &str) -> Option<&Place> {
        self.table.places.get(identity)
    }

    pub(super) fn state(&self, identity: &str) -> State {
        self.place(identity).map_or(State::Live, Place::state)
    }

    /// Whether a line or a closing tells of it, though it may not have arrived.
    pub fn is_expected(&self, identity: &str) -> bool {
        self.place(identity).is_some()
    }

    /// Whether the trash is being emptied of it, or has been.
    pub fn is_emptied(&self, identity: &str) -> bool {
        self.state(identity) == State::Emptying
    }

    /// What to call any document before a person. One in the trash has its last name, and a closed one its successor's.
    pub fn name_of<'a>(&'a self, identity: &'a str) -> &'a str {
        let identity = self.closings.current(sealed_by(identity).unwrap_or(identity));
        let label = is_hidden(identity).then(|| label_of(identity)).flatten();
        label.unwrap_or_else(|| self.place(identity).map_or(parts_of(identity).0, |place| &place.name))
    }

    /// Who has given a document its name, unless it was made under that.
    pub fn renamer(&self, identity: &str) -> Option<PeerId> {
        let place = self.place(identity).filter(|place| *place.wanted != *parts_of(identity).0)?;
        place.entries.first().map(|(id, _)| PeerId::author_of(id.stream))
    }

    /// For a client to hold on to.
    pub fn known(&self, identity: &str) -> Known {
        let is_trashed = self.state(self.closings.current(identity)) != State::Live;
        Known { identity: pinned(identity).into(), name: self.name_of(identity).into(), is_trashed }
    }

    /// The documents that lists show, in order of their numbers.
    pub fn listed<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = DocId> + 'a {
        catalog.docs().filter(|&doc| self.is_listed(&catalog[doc].identity))
    }

    /// Whether lists show this document, if it exists.
    pub fn is_listed(&self, identity: &str) -> bool {
        self.is_live(identity) && (self.chosen.is_all() || self.chosen.has_name(self.name_of(identity)))
    }

    /// The same in every folder that is on this disk, chosen or not.
    pub fn live<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = DocId> + 'a {
        catalog.ordinary_docs().filter(|&doc| self.is_live(&catalog[doc].identity))
    }

    fn is_live(&self, identity: &str) -> bool {
        self.state(identity) == State::Live && !self.closings.is_closed(identity) && !is_hidden(identity)
    }

    /// For a successor: whether it has taken no other's place, and nobody has renamed, trashed or closed it.
    pub fn is_untouched(&self, identity: &str) -> bool {
        self.place(identity).is_some_and(|place| place.entries.is_empty())
            && self.closings.forebears(identity).next().is_none()
    }

    /// Refuses a new name that is odd, or that is or looks like that of a document which `stays`.
    pub fn check_new(&mut self, catalog: &Catalog, name: &str, stays: impl Fn(DocId) -> bool) -> Result<(), Rejection> {
        check_form(name)?;
        self.require_chosen(name)?;
        let by_look = self.by_look.take().unwrap_or_else(|| {
            let both = |doc: DocId| hashes_of(&looks(self.name_of(&catalog[doc].identity))).map(|hash| (hash, doc));
            self.listed(catalog).flat_map(both).collect()
        });
        let new = looks(name);
        let likely =
            hashes_of(&new).into_iter().flat_map(|hash| by_look.range((hash, DocId(0))..=(hash, DocId(u32::MAX))));
        let likely = likely.filter(|&&(_, doc)| stays(doc) && self.is_live(&catalog[doc].identity));
        let mut others = likely.map(|&(_, doc)| self.name_of(&catalog[doc].identity));
        let result = match others.find(|other| looks(other).iter().zip(&new).any(|(one, other)| one == other)) {
            Some(other) if composed(other) == name => Err(Rejection::NameTaken(other.into())),
            Some(other) => Err(Rejection::LooksLike(other.into())),
            None => Ok(()),
        };
        self.by_look = Some(by_look);
        result
    }

    /// The line that counts for each document that is trashed or emptied, newest first.
    pub(super) fn not_live(&mut self, catalog: &Catalog) -> Arc<[(DocId, Entry)]> {
        let all = self.not_live.take().unwrap_or_else(|| {
            let not_live = self.entries.iter().rev().filter(|(_, entry)| entry.state != State::Live);
            let counting = not_live.filter_map(|(id, entry)| {
                let identity = self.closings.current(&entry.identity);
                let doc = catalog.find(identity).filter(|&doc| catalog[doc].exists())?;
                (self.place(identity)?.entries.first()?.0 == *id).then(|| (doc, entry.clone()))
            });
            counting.collect()
        });
        self.not_live.insert(all).clone()
    }

    /// Of the text that is visible now.
    pub(super) fn hash_of(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Seen, Rejection> {
        let revision = documents.catalog[doc].revision;
        if let Some(&(_, hash)) = self.hashes.get(&doc).filter(|known| known.0 == revision) {
            return Ok(hash);
        }
        let (text, runs) = look_at(env, documents, doc, |it| (it.text(), it.runs(0..it.len())))?;
        let hash = Seen::of(&text, documents.renumberings.first_runs(runs));
        self.hashes.insert(doc, (revision, hash));
        Ok(hash)
    }

    /// Panics if the table is not what it would be if it were made again. It is slow.
    pub fn check_invariants(&self, catalog: &Catalog) {
        let anew = Table::of(&self.entries, catalog, &self.closings);
        for identity in self.listed(catalog).map(|doc| &catalog[doc].identity) {
            let name = anew.places.get(identity).map_or(&**identity, |place| &place.name);
            assert_eq!(self.name_of(identity), name, "a name depends on the order in which things arrived");
            assert_eq!(self.bearer(catalog, name), Some(identity), "a listed name leads to another document");
        }
    }
}
