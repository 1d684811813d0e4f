//! The open conflicts of text that a write-off takes, until that is put back. Their seals are written off with it.

use crate::api::Mark;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::naming::sealed_by;
use crate::seals;
use crate::store::{Kind, Slot, Store};
use std::collections::BTreeMap;

const SLOT: Slot = Kind::Losses.slot(41);

/// By the documents' identities.
pub(super) struct LostMarks(BTreeMap<String, Vec<Mark>>);

impl LostMarks {
    pub fn open(store: &mut Store) -> LostMarks {
        LostMarks(store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default())
    }

    /// Before a write-off reaches `doc`, which may be a document or its seals. Whichever comes first still finds both.
    pub fn keep(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let identity = documents.identity(doc).clone();
        let identity = sealed_by(&identity).unwrap_or(&identity);
        let is_sound = |doc: DocId| documents.catalog[doc].exists() && !documents.catalog[doc].is_damaged();
        let has_seals = |&doc: &DocId| is_sound(doc) && seals::companion(documents, doc).is_some_and(is_sound);
        if !self.0.contains_key(identity)
            && let Some(doc) = documents.catalog.find(identity).filter(has_seals)
            && let Some(copy) = documents.fleet_copy(env, doc)
            && let marks = seals::marks_in(env, documents, doc, &copy)
            && !marks.is_empty()
        {
            self.0.insert(identity.into(), marks);
            env.store.save(SLOT, &self.0);
        }
    }

    pub fn of(&self, identity: &str) -> &[Mark] {
        self.0.get(identity).map_or(&[], |marks| marks)
    }

    /// Takes on those that a reader has handed over with its text.
    pub fn add(&mut self, store: &mut Store, identity: &str, marks: Vec<Mark>) {
        if !marks.is_empty() {
            self.0.entry(identity.into()).or_default().extend(marks);
            store.save(SLOT, &self.0);
        }
    }

    pub fn retain(&mut self, store: &mut Store, is_needed: impl Fn(&str) -> bool) {
        if self.0.extract_if(.., |identity, _| !is_needed(identity)).count() > 0 {
            store.save(SLOT, &self.0);
        }
    }
}
