//! Loading a document from the store. This is where a damaged base is noticed, and each `None` here means that.

use super::catalog::Condition;
use super::state::{Documents, Visible};
use super::{journal, preview, stranded};
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::Kind;
use driftline_text::Document;
use std::borrow::Cow;

/// A view that is only kept in case sheds again this much sooner, to take less room.
const IDLE_THRIFT: u64 = 8;

impl Documents {
    /// What this peer's user sees.
    pub fn visible_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.shows_old_copy(doc) {
            self.stranded[doc].is_fit_to_show(env).then(|| stranded::old_copy(&mut env.store, doc))
        } else {
            self.fleet_copy(env, doc)
        }
    }

    /// What the rest of the fleet sees, as far as it has come here: base or preview, with the journal.
    pub fn fleet_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        let base = match self.previews.get(doc) {
            Some(_) => preview::load(&mut env.store, doc),
            None => self.load_base(env, doc)?,
        };
        Some(self.with_journal(env, doc, base))
    }

    /// The base, with the journal's changes up to `at`.
    pub fn copy_at(&mut self, env: &mut Env, doc: DocId, at: &Checkpoint) -> Option<Document> {
        if at.index == Index(0) {
            return Some(Document::new());
        }
        let mut copy = self.load_base(env, doc)?;
        journal::for_each(&mut env.store, doc, |span| at.cut.covers(span), |change| change.apply_to(&mut copy));
        Some(copy)
    }

    /// Applies the journal to the document's preview, if it has one, and notes what that hides. Or else to its base.
    pub(super) fn with_journal(&mut self, env: &mut Env, doc: DocId, mut document: Document) -> Document {
        if let Some(preview) = self.previews.get_mut(doc) {
            preview.hidden = preview::apply_journal(&mut env.store, doc, &mut document, &preview.at);
            return document;
        }
        journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut document));
        let (meta, purge) = (&self.catalog[doc], self.purge_level(doc));
        if meta.base.purged < purge.index && !meta.is_clean() {
            document.purge(&purge.cut);
        }
        document
    }

    /// Without the journal.
    pub fn load_base(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.catalog[doc].condition() == Condition::Incomplete { None } else { self.load_base_as_it_is(env, doc) }
    }

    /// Even if the document is incomplete.
    pub fn load_base_as_it_is(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.catalog[doc].base.at == Index(0) {
            return Some(Document::new());
        }
        self.read_base(env, doc, |bytes| Document::from_own_snapshot(bytes).ok())
    }

    /// Hands `read` the base's snapshot. The base counts as damaged if that returns None.
    pub fn read_base<T>(&mut self, env: &mut Env, doc: DocId, read: impl FnOnce(Cow<[u8]>) -> Option<T>) -> Option<T> {
        if self.is_large(doc, &env.thresholds) {
            self.shed_views(env);
        }
        let base = env.store.try_read(Kind::Base.slot(doc.0)).ok().flatten().and_then(read);
        if base.is_none() {
            self.catalog.mark_damaged(env, doc);
        }
        base
    }

    /// Comes before the loading of any large base, so that only one large document is ever whole in memory.
    pub fn shed_views(&mut self, env: &mut Env) {
        self.views.docs().into_iter().for_each(|doc| self.shed_view(env, doc));
    }

    /// Does nothing unless the view has many markers.
    pub fn shed_view(&mut self, env: &mut Env, doc: DocId) {
        let Some(view) = self.views.get(doc) else { return };
        let before = view.document.markers();
        let thrift = if view.has_shed() && view.watchers == 0 { IDLE_THRIFT } else { 1 };
        if before <= view.shed.left + env.thresholds.many_markers / thrift || self.visible(doc) != Visible::Base {
            return;
        }
        let thin = view.document.thinned(&Default::default(), &self.level(doc).cut);
        let Some(view) = self.views.get_mut(doc) else { return };
        (view.shed.markers, view.shed.left) = (view.shed.markers + before - thin.markers(), thin.markers());
        (view.weight, view.document) = (thin.heap_bytes(), thin);
        env.counts.bump("view shed its markers");
    }
}
