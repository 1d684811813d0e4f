//! Writing bases: compacting a journal into one, or replacing one. A base only ever holds what a cut covers.

use super::catalog::BaseInfo;
use super::chapters;
use super::journal::{self, Journal};
use super::state::Documents;
use crate::api::Observation;
use crate::change::{DocId, Index};
use crate::chronicle::Note;
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::naming::Identity;
use crate::store::Kind;
use driftline_text::Document;
use std::borrow::Cow;

impl Documents {
    /// Moves into `base`, which was just loaded, what the document's level covers, and purges it.
    ///
    /// That changes no meaning, so it bypasses the store's log. A crash before the next flush undoes all of it.
    pub fn compact(&mut self, env: &mut Env, doc: DocId, mut base: Document) {
        let (at, purge, old) = (self.level(doc).clone(), self.purge_level(doc).clone(), self.parts.catalog[doc].base);
        let (mut changed, mut chapter) = (old.changed, chapters::begin(env, self, doc, &base));
        let (entries, journal) = journal::split(&mut env.store, doc, self.parts.me, &at.cut, |change| {
            match &mut chapter {
                Some(chapter) => chapter.apply(&change, &mut base),
                None => change.apply_to(&mut base),
            }
            changed = at.index;
        });
        if let Some(chapter) = chapter.filter(|chapter| !chapter.steps.is_empty()) {
            env.chronicler.tell(Note::Chapter(chapter.end(&base, at.index, journal.is_empty())));
        }
        let purges = old.purged < purge.index && old.purged < changed;
        if changed == old.changed && !purges {
            return;
        }
        let markers = base.markers();
        // The base has had every stable edit since its last purge, so sweeping it to the same checkpoint finds nothing.
        if old.purged < purge.index {
            base.purge(&purge.cut);
        }
        if base.markers() < markers {
            env.effects.observe(|| Observation::Discarded { doc: self.identity(doc).text(), checkpoint: purge.index });
        }
        let info = BaseInfo { at: at.index, changed, purged: purge.index, ..old };
        let snapshot = self.adopt(env, doc, Cow::Owned(base), info, journal);
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        env.store.rearrange(Kind::Journal.slot(doc.0), entries);
        env.store.rearrange(Kind::Metadata.slot(doc.0), self.parts.catalog[doc].encode());
    }

    /// Saves a base of checkpoint `at`, and drops what it covers from the journal. The document is sound afterwards.
    pub(super) fn replace_base(&mut self, env: &mut Env, doc: DocId, base: &Document, at: &Checkpoint, purged: Index) {
        chapters::tell_of_new_base(env, self, doc, base, at);
        let (entries, journal) = journal::split(&mut env.store, doc, self.parts.me, &at.cut, drop);
        if base.markers() > env.thresholds.many_markers {
            self.shed_views(env);
        }
        let info = BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, Cow::Borrowed(base), info, journal);
        env.store.put_large(Kind::Base.slot(doc.0), snapshot);
        env.store.put_large(Kind::Journal.slot(doc.0), entries);
        self.parts.catalog.save_as_sound(&mut env.store, doc);
    }

    /// Adds a document that the fleet is founded with.
    pub fn found(&mut self, env: &mut Env, name: &str, base: &Document, at: Index) {
        let doc = self.parts.catalog.intern(env, &Identity::new(name, 0));
        let info = BaseInfo { at, changed: at, purged: at, ..BaseInfo::default() };
        let snapshot = self.adopt(env, doc, Cow::Borrowed(base), info, Journal::default());
        env.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.parts.catalog.note_edited(env, doc, env.wall);
        self.parts.catalog.create(&mut env.store, doc);
    }

    /// Brings the catalog in line with a new base, and returns its snapshot.
    fn adopt(&mut self, env: &Env, doc: DocId, base: Cow<Document>, info: BaseInfo, journal: Journal) -> Vec<u8> {
        let (live_bytes, markers) = (base.live_bytes() as u64, base.markers());
        let snapshot = match base {
            Cow::Owned(base) if markers > env.thresholds.many_markers => base.into_snapshot_fast(),
            base => base.snapshot_fast(),
        };
        let meta = &mut self.parts.catalog[doc];
        if info.purged > meta.base.purged {
            meta.dirty_since = env.now;
        }
        (meta.base, meta.journal) = (BaseInfo { bytes: snapshot.len() as u64, live_bytes, markers, ..info }, journal);
        snapshot
    }
}
