//! The names under which clients have lately saved edits, where those are not the documents' identities.
//!
//! A retry must find its receipt, whichever document its name leads to by then. The names themselves keep no such history.

use super::receipts::KEEP_SECONDS;
use crate::change::DocId;
use crate::store::{Kind, Slot, Store};
use std::collections::BTreeMap;

const SLOT: Slot = Kind::EarlierLives.slot(8);

/// A hash of a name, and a document that it has led to.
type Alias = ([u8; 8], DocId);

/// Each with the running time until which it is kept.
pub struct Aliases(BTreeMap<Alias, u64>);

fn alias(name: &str, doc: DocId) -> Alias {
    (*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"), doc)
}

impl Aliases {
    pub(super) fn load(store: &mut Store) -> Aliases {
        let _the_names_still_know_the_last_rename = store.close_holes(SLOT);
        Aliases(store.load_all(SLOT).into_iter().collect())
    }

    pub(super) fn expire(&mut self, store: &mut Store, now_seconds: u64) {
        if self.0.extract_if(.., |_, until| *until < now_seconds).count() > 0 {
            store.delete(SLOT);
            self.0.iter().for_each(|entry| store.push(SLOT, &entry));
        }
    }

    /// It writes once a day at most.
    pub(super) fn note(&mut self, store: &mut Store, now_seconds: u64, name: &str, doc: DocId) {
        let alias = alias(name, doc);
        let until = self.0.entry(alias).or_default();
        if *until < now_seconds + KEEP_SECONDS {
            *until = now_seconds + 2 * KEEP_SECONDS;
            store.push(SLOT, &(alias, *until));
        }
    }

    /// The documents that were noted under this name.
    pub fn of(&self, name: &str) -> Vec<DocId> {
        self.0.range(alias(name, DocId(0))..=alias(name, DocId(u32::MAX))).map(|(&(_, doc), _)| doc).collect()
    }
}
