//! Knowing a retry from a new edit when receipts may have been lost, and saying so where that cannot be done.

use super::losses::{is_anywhere, is_kept};
use super::state::Reports;
use super::stubs::{DocHash, RequestHash, Stub};
use crate::api::Lost;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::identity::PeerId;
use crate::store::Damaged;
use driftline_text::{Renaming, Span, Version};
use std::collections::BTreeSet;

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
        if self.stubs.has(&mut env.store, &stub) {
            return;
        }
        if Some(stub.author()) == documents.me() {
            let mut others = self.stubs.namesakes(&mut env.store, &stub);
            if !self.may_lack_receipts(env) && documents.have().covers(stub.ids) {
                // A stub outlasts its receipt by a little. This is no retry, but the same edit made again a day later.
                others.retain(|&other| !is_kept(documents, None, other));
            }
            for other in others {
                let mut names = documents.catalog.docs().map(|doc| documents.name(doc));
                let name = names.find(|name| DocHash::of(name) == stub.doc);
                self.losses.report(env, name.map(|name| &**name), Lost::Doubled([other, stub.ids]));
            }
        }
        self.stubs.file(&mut env.store, stub, self.receipts.running_seconds(env.now), documents.me());
    }

    /// The ids that a stub has for the client's edit of this id, if that edit has not been lost: after a write-off, only if
    /// it `has_text` still. If the `request` is at hand, it must be the same too.
    pub fn saved_by_stub(
        &self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        id: &str,
        request: Option<RequestHash>,
        has_text: impl Fn(&mut Env, &mut Documents, Span) -> bool,
    ) -> Option<Span> {
        self.may_lack_receipts(env).then_some(())?;
        let found = self.stubs.find(&mut env.store, documents.me()?, documents.name(doc), id);
        let same = found.into_iter().filter(|stub| request.is_none_or(|request| request == stub.request));
        same.map(|stub| stub.ids).find(|&ids| {
            is_kept(documents, Some(doc), ids)
                || is_anywhere(documents, Some(doc), ids) && has_text(env, documents, ids)
        })
    }

    /// These edits of its own have other ids from now on, and their old ones may be another edit's.
    pub fn rename_receipts(&mut self, env: &mut Env, documents: &Documents, renaming: &Renaming) {
        let receipts = self.receipts.of(&mut env.store, renaming.ids());
        for doc in BTreeSet::from_iter(receipts.iter().map(|receipt| receipt.doc)) {
            self.receipts.cancel(&mut env.store, doc, renaming.ids());
            self.stubs.cancel(&mut env.store, documents.name(doc), renaming.ids());
        }
        for mut receipt in receipts {
            receipt.ids = renaming.span(receipt.ids);
            self.receipts.file(&mut env.store, env.now, receipt);
        }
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
