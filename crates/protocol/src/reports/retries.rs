//! Knowing a retry from a new edit when receipts may have been lost, and saying so where that cannot be done.

use super::losses::is_kept;
use super::state::Reports;
use super::stubs::{DocHash, Stub};
use crate::api::Lost;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::identity::PeerId;
use crate::store::Damaged;
use driftline_text::{Span, Version};

impl Reports {
    /// At a start, after the receipts.
    pub fn load_stubs(&mut self, env: &mut Env, me: Option<PeerId>) -> Result<(), Damaged> {
        let result = self.stubs.load(&mut env.store, me);
        self.receipts.note_running(self.stubs.newest_seconds);
        result
    }

    /// One that was made here, or that a neighbour has sent. Two of this peer's own for one request show that a retry came
    /// before the first stub was back.
    pub fn file_stub(&mut self, env: &mut Env, documents: &Documents, stub: Stub) {
        if self.stubs.has(stub.ids) {
            return;
        }
        if Some(stub.author()) == documents.me() {
            for other in self.stubs.namesakes(&mut env.store, &stub) {
                let mut names = documents.catalog.docs().map(|doc| documents.name(doc));
                let name = names.find(|name| DocHash::of(name) == stub.doc);
                self.losses.report(env, name.map(|name| &**name), Lost::Doubled([other, stub.ids]));
            }
        }
        self.stubs.file(&mut env.store, stub, self.receipts.running_seconds(env.now), documents.me());
    }

    /// The ids that a stub has for the client's edit of this id, if that edit has not been lost.
    pub fn saved_by_stub(&self, env: &mut Env, documents: &Documents, doc: DocId, id: &str) -> Option<Span> {
        self.may_lack_receipts(env).then_some(())?;
        let found = self.stubs.find(&mut env.store, documents.me()?, documents.name(doc), id);
        found.into_iter().find(|&ids| is_kept(documents, Some(doc), ids))
    }

    /// Whether this peer may have saved an edit in the last day of which it has no receipt.
    pub fn may_lack_receipts(&self, env: &Env) -> bool {
        self.lapse.may_lack_receipts(self.receipts.running_seconds(env.now))
    }

    /// Its disk no longer counts as old, but has not got its receipts back.
    pub fn note_confirmed(&mut self, env: &mut Env) {
        self.lapse.note_confirmed(&mut env.store, self.receipts.running_seconds(env.now));
    }

    /// There is a sign that receipts are gone.
    pub fn note_lost_receipts(&mut self, env: &mut Env) {
        self.lapse.note_lost_receipts(&mut env.store, self.receipts.running_seconds(env.now));
    }

    /// It is such a sign if others have ids of this peer's that it does not.
    pub fn note_known_elsewhere(&mut self, env: &mut Env, documents: &Documents, ids: Span) {
        let is_own = Some(PeerId::author_of(ids.start.stream)) == documents.me();
        if !is_own || documents.have().covers(ids) {
            return;
        }
        let unheld = Version::from_iter([ids]).without(documents.have());
        if !documents.stranded.iter().fold(unheld, |rest, stranded| rest.without(&stranded.ids)).is_empty() {
            self.note_lost_receipts(env);
        }
    }
}
