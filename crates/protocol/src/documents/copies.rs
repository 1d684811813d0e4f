//! Making copies of a document: the one that its user sees, and the fleet's. Each `None` here means that its base is damaged.

use super::manifest::Keep;
use super::state::Documents;
use super::stored::Stored;
use super::{journal, preview, stranded};
use crate::change::{Change, DocId};
use crate::env::Env;
use crate::store::{Kind, Store};
use driftline_text::{Document, Version};

impl Documents {
    /// Its base and journal.
    pub fn stored<'a>(&'a mut self, env: &'a mut Env, doc: DocId) -> Stored<'a> {
        Stored { env, catalog: &mut self.catalog, doc }
    }

    /// What this peer's user sees. It may be thin.
    pub fn visible_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.shows_old_copy(doc) {
            self.stranded[doc].is_fit_to_show(env).then(|| stranded::old_copy(&mut env.store, doc))
        } else if self.leads.get(doc).is_some() {
            Some(self.leads.copy(&mut env.store, doc))
        } else {
            self.copy(env, doc, Keep::Named)
        }
    }

    /// [`Documents::copy`], with the markers that bear on the document's stranded changes.
    pub fn fleet_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        self.fleet_copy_for(env, doc, &[])
    }

    /// The same, and with those that bear on these `changes`: what they inserted, and what they name.
    pub fn fleet_copy_for(&mut self, env: &mut Env, doc: DocId, changes: &[Change]) -> Option<Document> {
        let keep = self.catalog[doc].has_summaries().then(|| bearing_on(&mut env.store, doc, changes));
        self.copy(env, doc, keep.as_ref().filter(|keep| !keep.is_empty()).map_or(Keep::Named, Keep::Also))
    }

    /// What the rest of the fleet sees, as far as it has come here: base or preview, with the journal.
    pub fn copy(&mut self, env: &mut Env, doc: DocId, keep: Keep) -> Option<Document> {
        let base = match self.previews.get(doc) {
            Some(_) => preview::load(&mut env.store, doc),
            None if self.catalog[doc].has_summaries() => return self.stored(env, doc).copy(None, keep),
            None => self.stored(env, doc).root()?,
        };
        Some(self.with_journal(env, doc, base, keep))
    }

    /// Applies the journal to the document's preview, if it has one, and notes what that hides. Or else to all of its base.
    pub(super) fn with_journal(&mut self, env: &mut Env, doc: DocId, mut document: Document, keep: Keep) -> Document {
        if let Some(preview) = self.previews.get_mut(doc) {
            (document, preview.hidden) = preview::with_journal(&mut env.store, doc, document, &preview.at, keep);
            return document;
        }
        journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut document));
        let (meta, purge) = (&self.catalog[doc], self.purge_level(doc));
        if meta.base.purged < purge.index && !meta.is_clean() {
            document.purge(&purge.cut);
        }
        document
    }
}

/// The characters that `changes`, or the document's stranded ones, insert or name.
pub fn bearing_on(store: &mut Store, doc: DocId, changes: &[Change]) -> Version {
    // Damage to those is found elsewhere.
    let stranded = Vec::from_iter(store.load_each::<Change>(Kind::Stranded.slot(doc.0)).into_iter().flatten());
    let edits = changes.iter().chain(&stranded).flat_map(|change| &change.edits);
    Vec::from_iter(edits.flat_map(|edit| edit.names().chain([edit.span()]))).into()
}
