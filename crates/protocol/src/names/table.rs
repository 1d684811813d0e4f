//! The names, as a pure function of the lines, the documents that exist, and the closings.
//!
//! Most documents have no line, and are called by their identity. The table has only the others.

use super::entry::{Entry, State};
use super::spelling::{composed, with_suffix};
use crate::documents::Catalog;
use crate::ledger::{Age, Closings};
use crate::naming::{Identity, is_hidden, is_successor, parts_of};
use driftline_text::Id;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Where one document stands.
pub struct Place {
    /// What it is called, or was when it went to the trash.
    pub name: Arc<str>,
    /// What it would be called if no other document had that name.
    pub wanted: Arc<str>,
    /// Its lines, each with its id. The first counts.
    pub entries: Vec<(Id, Entry)>,
    /// When the fleet got that line, if it is a trashing and the leader has said.
    pub arrived: Option<Age>,
}

impl Place {
    fn of(identity: &str) -> Place {
        let name = Arc::<str>::from(parts_of(identity).0);
        Place { wanted: name.clone(), name, entries: Vec::new(), arrived: None }
    }

    pub fn state(&self) -> State {
        self.entries.first().map_or(State::Live, |(_, entry)| entry.state)
    }

    /// Whether somebody has had the trash emptied of it, even if another line counts.
    pub fn has_an_emptying(&self) -> bool {
        self.entries.iter().any(|(_, entry)| entry.state == State::Emptying)
    }
}

#[derive(Default)]
pub struct Table {
    /// By identity. A document may have one before it has arrived. A closed one has none.
    pub places: BTreeMap<Identity, Place>,
    /// The identities of those that are live. An older document whose name is decomposed is here in both spellings.
    bearers: FxHashMap<Arc<str>, Identity>,
    /// The identities that a name has led to before, the latest to lose it first.
    former_bearers: FxHashMap<Arc<str>, Vec<Arc<str>>>,
}

/// Whether a document with no line and no rival needs no place.
fn is_plain(identity: &str) -> bool {
    parts_of(identity).1 == 0 && composed(identity) == identity
}

impl Table {
    pub fn of(entries: &[(Id, Entry)], catalog: &Catalog, closings: &Closings) -> Table {
        let mut table = Table::default();
        let unusual = catalog.ordinary_docs().map(|doc| &*catalog[doc].identity).filter(|identity| !is_plain(identity));
        let closed = closings.iter().map(|(closed, _)| &**closed).filter(|identity| !is_hidden(identity));
        unusual.chain(closed).for_each(|identity| _ = table.place(closings.current(identity)));
        table.take_in(entries, closings);
        let live = table.places.values().filter(|place| place.state() == State::Live);
        for rival in Vec::from_iter(live.map(|place| place.wanted.clone())) {
            if catalog.has(&rival) && !closings.is_closed(&rival) {
                table.place(&rival);
            }
        }
        table.give_names(catalog, closings);
        table
    }

    fn place(&mut self, identity: &str) -> &mut Place {
        self.places.entry(Identity::recorded(identity)).or_insert_with(|| Place::of(identity))
    }

    fn take_in(&mut self, entries: &[(Id, Entry)], closings: &Closings) {
        let mut ranked = Vec::from_iter(entries);
        ranked.sort_by_key(|(id, entry)| Reverse((entry.arrived.is_none(), entry.state, *id)));
        for (id, entry) in ranked {
            let place = self.place(closings.current(&entry.identity));
            if entry.arrived.is_none() {
                place.entries.push((*id, entry.clone()));
                place.wanted = place.entries[0].1.name.clone();
                place.name = place.wanted.clone();
            } else if place.entries.first().is_some_and(|(_, first)| *first == Entry { arrived: None, ..entry.clone() })
            {
                place.arrived = place.arrived.max(entry.arrived);
            }
        }
        for (_, entry) in entries.iter().rev() {
            for name in [&*entry.former, parts_of(&entry.identity).0] {
                let bearers = self.former_bearers.entry(name.into()).or_default();
                bearers.extend((bearers.last() != Some(&entry.identity)).then(|| entry.identity.clone()));
            }
        }
    }

    /// Of the live documents that want one name, the lowest identity gets it. A successor stands where the document that it
    /// replaces did, and one that the council has yet to agree on stands last.
    fn give_names(&mut self, catalog: &Catalog, closings: &Closings) {
        fn rank(identity: &str) -> (bool, (&str, u64)) {
            (is_successor(identity), parts_of(identity))
        }
        let mut inherited = FxHashMap::default();
        for (closed, _) in closings.iter() {
            let best = inherited.entry(closings.current(closed)).or_insert(rank(closed));
            *best = rank(closed).min(*best);
        }
        let mut live = Vec::from_iter(self.places.iter_mut().filter(|(_, place)| place.state() == State::Live));
        live.sort_by_cached_key(|&(identity, _)| match inherited.get(&**identity) {
            Some(&rank) => (false, rank),
            None => (!catalog.has(identity), rank(identity)),
        });
        let bearers = &mut self.bearers;
        live.retain(|&(identity, ref place)| {
            bearers.entry(place.wanted.clone()).or_insert(identity.clone()) != identity
        });
        for (identity, place) in live {
            place.name = with_suffix(&place.wanted, |name| !bearers.contains_key(name) && !catalog.has(name)).into();
            bearers.insert(place.name.clone(), identity.clone());
        }
        for (identity, place) in self.places.iter().filter(|(_, place)| place.state() == State::Live) {
            let other = composed(&place.name);
            if *other != *place.name && self.bearer(&other, catalog, closings).is_none() {
                self.bearers.insert(other.into(), identity.clone());
            }
        }
    }

    /// Takes in a document that has just come to exist. False if that is not simple, and the table must be made again.
    pub fn admit(&mut self, identity: &Identity, catalog: &Catalog, closings: &Closings) -> bool {
        let name = parts_of(identity).0;
        match self.places.get(identity) {
            _ if is_hidden(identity) || closings.is_closed(identity) => true,
            Some(place) => place.name == place.wanted,
            None if is_plain(identity) => !self.bearers.contains_key(&**identity),
            None if composed(name) != name || self.bearer(name, catalog, closings).is_some() => false,
            None => {
                let name = self.place(identity).name.clone();
                self.bearers.insert(name, identity.clone());
                true
            }
        }
    }

    /// The identity of the live document that is called exactly this.
    pub fn bearer<'a>(&'a self, name: &str, catalog: &'a Catalog, closings: &Closings) -> Option<&'a Identity> {
        self.bearers.get(name).or_else(|| {
            let meta = &catalog[catalog.find(name)?];
            (meta.exists() && !self.places.contains_key(name) && !closings.is_closed(name)).then_some(&meta.identity)
        })
    }

    pub fn former_bearers(&self, name: &str) -> &[Arc<str>] {
        self.former_bearers.get(name).map_or(&[], |bearers| bearers)
    }
}
