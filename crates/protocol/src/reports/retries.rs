//! Knowing a retry from a new edit when receipts may have been lost, and saying so where that cannot be done.

use super::losses::{is_anywhere, is_kept};
use super::receipts::KEEP_SECONDS;
use super::receipts::Receipt;
use super::state::Reports;
use crate::api::{Lost, Revision};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::first::First;
use crate::identity::PeerId;
use crate::store::Damaged;
use crate::stub::{RequestHash, Stub};
use driftline_text::{Intent, Renumbering, Span, Version};
use std::collections::BTreeSet;

/// What a receipt or a stub says of the first try of a request.
pub enum FirstTry {
    /// It was saved under these ids. A receipt also has the revision that it led to.
    Saved(First<Span>, Option<Revision>),
    /// The same, but a write-off may have taken it since. A receipt also says what it did.
    MaybeWrittenOff(First<Span>, Option<Revision>, Option<Intent>),
    /// It was saved, and is neither here nor in a cut.
    Lost,
}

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
            if !self.may_lack_receipts(env) && documents.have().covers(stub.ids.0) {
                // A stub outlasts its receipt by a little. This is no retry, but the same edit made again a day later.
                others.retain(|&other| !is_kept(documents, None, other));
            }
            if stub.request.is_of_a_resent_edit() {
                others.extend(self.first_try_by_receipt(env, documents, &stub).filter(|ids| !others.contains(ids)));
            }
            for other in others {
                let name = stub.doc.find(documents).map(|doc| &**documents.identity(doc));
                self.losses.report(env, name, Lost::Doubled([other.0, stub.ids.0]));
            }
        }
        self.stubs.file(&mut env.store, stub, self.receipts.running_seconds(env.now), documents.me());
    }

    /// The ids under which this disk saved an edit that another life of its peer called "not saved", and saved again.
    fn first_try_by_receipt(&self, env: &mut Env, documents: &Documents, resent: &Stub) -> Option<First<Span>> {
        let own = Some(self.receipts.ids()).filter(|own| !own.touches(resent.ids))?;
        let doc = resent.doc.find(documents)?;
        let mut receipts = self.receipts.of(&mut env.store, &own).into_iter().filter(|receipt| receipt.doc == doc);
        receipts.find(|it| RequestHash::of_resent(documents.identity(doc), &it.id) == resent.request).map(|it| it.ids)
    }

    /// In the commit of an edit that reached `doc` by a name that is not its identity.
    pub fn note_alias(&mut self, env: &mut Env, name: &str, doc: DocId) {
        self.aliases.note(&mut env.store, self.receipts.running_seconds(env.now), name, doc);
    }

    /// None if nothing knows the client's `id`. A stub must be of the same `request` too, if that is at hand.
    pub fn first_try(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        id: &str,
        request: impl FnOnce() -> Option<RequestHash>,
    ) -> Option<FirstTry> {
        if let Some(Receipt { ids, revision, intent, .. }) = self.receipts.find(&mut env.store, doc, id) {
            let is_in_doubt = self.losses.is_in_doubt(doc, documents.renumberings.current(ids))
                && !self.kept.has(documents, ids, documents.progress.newest().index);
            return Some(if self.losses.is_lost(documents, doc, ids) {
                FirstTry::Lost
            } else if is_in_doubt && !self.rivalled.is_made_anew(&mut env.store, ids) {
                FirstTry::MaybeWrittenOff(ids, Some(revision), intent)
            } else {
                FirstTry::Saved(ids, Some(revision))
            });
        }
        // Otherwise the receipt has expired, and the stub has outlasted it by a little.
        self.may_lack_receipts(env).then_some(())?;
        let mut stubs = self.stubs.find(&mut env.store, documents.me()?, documents.identity(doc), id);
        let request = stubs.first().and_then(|_| request());
        stubs.retain(|stub| request.is_none_or(|request| request == stub.request));
        let presence = |ids| (is_kept(documents, Some(doc), ids), is_anywhere(documents, Some(doc), ids));
        let ids = stubs.iter().rev().map(|stub| stub.ids).max_by_key(|&ids| presence(ids))?;
        Some(match presence(ids) {
            (true, _) => FirstTry::Saved(ids, None),
            (_, true) => FirstTry::MaybeWrittenOff(ids, None, None),
            _ => FirstTry::Lost,
        })
    }

    /// These edits of its own have other ids from now on, and their old ones may be another edit's.
    pub(super) fn renumber_receipts(&mut self, env: &mut Env, documents: &Documents, renumbering: &Renumbering) {
        let old = First(renumbering.ids().clone());
        let receipts = self.receipts.of(&mut env.store, &old);
        for doc in BTreeSet::from_iter(receipts.iter().map(|receipt| receipt.doc)) {
            self.receipts.cancel(&mut env.store, doc, &old);
            self.stubs.cancel(&mut env.store, documents.identity(doc), &old);
        }
        for mut receipt in receipts {
            receipt.ids = First(renumbering.span(receipt.ids.0));
            receipt.intent.iter_mut().for_each(|intent| intent.renumber(renumbering));
            self.receipts.file(&mut env.store, env.now, receipt);
        }
    }

    /// Whether this peer may have saved an edit in the last day of which it has no receipt.
    pub fn may_lack_receipts(&self, env: &Env) -> bool {
        env.disk_age.may_lack_receipts(self.receipts.running_seconds(env.now))
    }

    /// Its disk no longer counts as old, but has not got its receipts back.
    pub fn note_confirmed(&mut self, env: &mut Env) {
        env.disk_age.note_confirmed(&mut env.store, self.receipts.running_seconds(env.now) + KEEP_SECONDS);
    }

    /// There is a sign that receipts are gone.
    pub fn note_lost_receipts(&mut self, env: &mut Env) {
        env.disk_age.note_lost_receipts(&mut env.store, self.receipts.running_seconds(env.now) + KEEP_SECONDS);
    }

    /// It is such a sign if others have ids of this peer's that it does not. It may then have been wrong to call an edit
    /// "not saved".
    pub fn note_known_elsewhere(&mut self, env: &mut Env, documents: &Documents, ids: Span) {
        let is_own = Some(PeerId::author_of(ids.start.stream)) == documents.me();
        if !is_own || documents.have().covers(ids) {
            return;
        }
        let unheld = Version::from_iter([ids]).without(documents.have());
        let mut unknown = documents.stranded.iter().fold(unheld, |rest, stranded| rest.without(&stranded.ids));
        if !unknown.is_empty() && !self.may_lack_receipts(env) {
            // An edit that another peer has carried is let go once its document has a base with it, which is before
            // the peer holds that checkpoint. Whatever else is in that cut was judged when the ledger brought it.
            let newest_base = documents.catalog.docs().map(|doc| documents.shown(doc)).max_by_key(|it| it.index);
            unknown = unknown.without(&self.receipts.ids().0).without(&self.losses.given_up().0);
            unknown = newest_base.iter().fold(unknown, |rest, it| rest.without(&it.cut));
        }
        if !unknown.is_empty() {
            self.note_lost_receipts(env);
            for (name, ids) in self.run.take_resent(&mut env.store) {
                self.losses.report(env, Some(&name), Lost::MaybeDoubled(ids));
            }
        }
    }
}
