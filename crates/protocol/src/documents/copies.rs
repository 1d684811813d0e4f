//! Loading a document from the store. This is where a damaged base is noticed, and each `None` here means that.

use super::catalog::Condition;
use super::packing::stored_snapshot;
use super::segments::Segments;
use super::state::Documents;
use super::stranded::Fidelity;
use super::view::View;
use super::visible::Visible;
use super::{journal, preview, stranded};
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Slot, Store};
use crate::time::Time;
use driftline_text::{Document, Version};
use std::borrow::Cow;
use std::time::Duration;

/// A view that is only kept in case sheds again this much sooner, to take less room.
const IDLE_THRIFT: u64 = 8;
/// What each KiB of a view costs when it is trimmed: some five times what it takes to build it again and thin it.
const TRIM_COST: Duration = Duration::from_micros(200);
/// While more than this is owed, views stay as they are, so that a flood of late changes cannot take the whole processor.
const TRIM_CREDIT: Duration = Duration::from_secs(300);
/// A view keeps its markers if packing its leaves gives it this much room, since that is far quicker than thinning it.
const SPARE_BYTES: usize = 16 << 10;

impl Documents {
    /// What this peer's user sees.
    pub fn visible_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        match self.visible(doc) {
            Visible::OldCopy(stranded) => stranded.is_fit_to_show(env).then(|| stranded::old_copy(&mut env.store, doc)),
            // A base that failed its checksum is tried again.
            Visible::Base | Visible::Damaged | Visible::Preview(_) => self.fleet_copy(env, doc),
        }
    }

    /// What the rest of the fleet sees, as far as it has come here: base or preview, with the journal.
    pub fn fleet_copy(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        let base = match self.parts.previews.get(doc) {
            Some(_) => preview::load(&mut env.store, doc),
            None => self.load_base(env, doc)?,
        };
        Some(self.with_journal(env, doc, base))
    }

    /// Copies that together have all the text that can be read here, shown or not. The one that its user sees is first.
    pub fn all_copies(&mut self, env: &mut Env, doc: DocId) -> Vec<Document> {
        let fleets = self.fleet_copy(env, doc).unwrap_or_else(|| {
            let mut copy = self.load_base_as_it_is(env, doc).unwrap_or_default();
            copy.patch_in(journal::changes(&mut env.store, doc).iter().flat_map(|it| &it.edits), &Document::new());
            copy
        });
        let mut copies = vec![fleets];
        let mut hidden = Vec::new();
        if let Some(preview) = self.parts.previews.get(doc) {
            journal::for_each(&mut env.store, doc, |span| preview.hidden.touches(span), |change| hidden.push(change));
        }
        let mut left_out = Vec::new();
        if let Some(it) = self.parts.stranded.get(doc) {
            if it.provenance.fidelity != Fidelity::Missing {
                copies.insert(usize::from(!self.shows_old_copy(doc)), stranded::old_copy(&mut env.store, doc));
            }
            left_out = stranded::changes(&mut env.store, doc);
            left_out.retain(|change| !it.shows(&self.parts.progress, change.span()));
        }
        for changes in [hidden, left_out].iter().filter(|changes| !changes.is_empty()) {
            let mut copy = Document::new();
            copy.patch_in(changes.iter().flat_map(|change| &change.edits), &Document::new());
            copies.push(copy);
        }
        copies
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
        if let Some(preview) = self.parts.previews.get_mut(doc) {
            preview.hidden = preview::apply_journal(&mut env.store, doc, &mut document, &preview.at);
            preview.is_examined = true;
            return document;
        }
        journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut document));
        purge_if_due(self, doc, &mut document);
        document
    }

    /// Without the journal, and with every marker. [`thin_base`](super::thin::thin_base) has its text in far less memory.
    pub fn load_base(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        if self.parts.catalog[doc].condition() == Condition::Incomplete {
            None
        } else {
            self.load_base_as_it_is(env, doc)
        }
    }

    /// Even if the document is incomplete.
    pub fn load_base_as_it_is(&mut self, env: &mut Env, doc: DocId) -> Option<Document> {
        let root = load_root_as_it_is(env, self, doc)?;
        if !self.catalog[doc].has_segments {
            return Some(root);
        }
        env.counts.bump("segments joined");
        self.shed_views(env);
        with_segments(env, self, doc, |store, segments| segments.whole(store, root))
    }

    /// Hands `read` the base's snapshot, which is only its root if it has segments. The base counts as damaged if that returns None.
    pub fn read_base<T>(&mut self, env: &mut Env, doc: DocId, read: impl FnOnce(Cow<[u8]>) -> Option<T>) -> Option<T> {
        if self.is_large(doc, &env.thresholds) {
            self.shed_views(env);
        }
        let base = stored_snapshot(&mut env.store, doc).ok().flatten().and_then(read);
        if base.is_none() {
            self.parts.catalog.mark_damaged(env, doc);
        }
        base
    }

    /// Comes before the loading of any large base, so that only one large document is ever whole in memory.
    pub fn shed_views(&mut self, env: &mut Env) {
        self.parts.views.docs().into_iter().for_each(|doc| self.shed_view(env, doc));
    }

    /// Does nothing unless the view has many markers.
    pub(super) fn shed_view(&mut self, env: &mut Env, doc: DocId) {
        // Peers delete the same lines of a hidden document, and each such change would have its view built again.
        if self.parts.views.get(doc).is_some_and(|view| view.is_hidden) {
            return;
        }
        let Some(view) = self.parts.views.get(doc) else { return };
        let before = view.document.markers();
        let thrift = if view.has_shed() && view.watchers == 0 { IDLE_THRIFT } else { 1 };
        if before <= view.shed.left + env.thresholds.many_markers / thrift || self.visible(doc).covers_the_base() {
            return;
        }
        let thin = view.document.thinned(&Default::default(), &self.level(doc).cut);
        self.parts.views.get_mut(doc).expect("it was there above").shed_to(thin);
        env.counts.bump("view shed its markers");
    }

    /// Ends each poll, and keeps every view within a multiple of its text, however far cleanup lags.
    pub fn trim_views(&mut self, env: &mut Env) {
        self.parts.reorderings.at_start_of_poll.clear();
        self.parts.views.let_doze();
        self.parts.views.make_room_for_growth(env.now);
        self.parts.views.trim_at = Time::NEVER;
        let is_due = |view: &View| {
            !view.shed.is_weighed && view.document.markers() > view.shed.left + view.document.live_bytes() as u64 / 256
        };
        for doc in self.parts.views.unweighed(is_due) {
            let held_until = self.parts.views.get(doc).expect("it is due").holds_markers_until;
            if env.now < held_until {
                self.parts.views.trim_at = self.parts.views.trim_at.min(held_until);
            } else if self.parts.views.trims_paid <= env.now + TRIM_CREDIT {
                self.trim_view(env, doc);
            }
        }
    }

    fn trim_view(&mut self, env: &mut Env, doc: DocId) {
        // Neither of these could be made whole again.
        let must_stay = self.shows_old_copy(doc) || self.parts.catalog[doc].is_damaged();
        let (settled, none) = (self.shown(doc).cut.clone(), Version::default());
        let view = self.parts.views.get_mut(doc).expect("it is due");
        view.shed.is_weighed = true;
        let (heap, text_bytes) = (view.heap_bytes(), view.document.live_bytes());
        // Text that was typed key by key may fill the room by itself, and would then be thinned at every few keys.
        let room = (env.thresholds.view_bytes + 3 * text_bytes).max(view.shed.trimmed_bytes + text_bytes * 3 / 4);
        if heap <= room || must_stay {
            return;
        }
        if room > SPARE_BYTES {
            view.document.shrink();
            if view.heap_bytes() <= room - SPARE_BYTES {
                return;
            }
        }
        // A change that is on its way is likeliest to name the newest markers, so those stay if they can.
        let mut thin = view.document.thinned(&none, &settled);
        if thin.heap_bytes() > room / 2 {
            // It has forgotten which deletes made the rest, so this drops them all.
            thin = thin.thinned(&none, &none);
            env.counts.bump("view trimmed of every marker");
        }
        view.shed_to(thin);
        view.shed.trimmed_bytes = view.heap_bytes();
        self.parts.views.trims_paid = self.parts.views.trims_paid.max(env.now) + TRIM_COST * (heap >> 10) as u32;
        env.counts.bump("view trimmed");
    }
}

/// For a copy that has all of base and journal.
pub(super) fn purge_if_due(documents: &Documents, doc: DocId, copy: &mut Document) {
    let (meta, purge) = (&documents.parts.catalog[doc], documents.purge_level(doc));
    // A segment keeps its stable markers until all of it is stable.
    if meta.base.purged < purge.index && !meta.is_clean() || meta.has_segments {
        copy.purge(&purge.cut);
    }
}

/// All of the base, unless it has segments.
pub fn load_root(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Document> {
    match documents.catalog[doc].condition() {
        Condition::Incomplete => None,
        // Its summaries may be sound though a segment is not.
        Condition::Damaged if documents.catalog[doc].has_segments => None,
        Condition::Absent | Condition::Sound | Condition::Damaged => load_root_as_it_is(env, documents, doc),
    }
}

fn load_root_as_it_is(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Document> {
    if documents.parts.catalog[doc].base.at == Index(0) {
        return Some(Document::new());
    }
    documents.read_base(env, doc, |bytes| Document::from_own_snapshot(bytes).ok())
}

/// Reads all of the base, a part at a time, to see whether it is damaged.
pub fn check_base(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<()> {
    load_root(env, documents, doc)?;
    let has_segments = documents.catalog[doc].has_segments;
    if has_segments { with_segments(env, documents, doc, |store, it| it.manifest.check(store)) } else { Some(()) }
}

/// The store has found this segment or summary damaged.
pub fn check_segment(env: &mut Env, documents: &mut Documents, slot: Slot) {
    for doc in Vec::from_iter(documents.catalog.docs_where(|meta| meta.has_segments)) {
        with_segments(env, documents, doc, |store, Segments { manifest, .. }| {
            let is_listed = manifest.slots().any(|it| it == slot);
            if is_listed { manifest.check(store) } else { Ok(()) }
        });
    }
}

/// For a base that has segments. It counts as damaged if `read` fails.
pub fn with_segments<T>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    read: impl FnOnce(&mut Store, &mut Segments) -> Result<T, Damaged>,
) -> Option<T> {
    let result = Segments::load(&mut env.store, doc).and_then(|mut segments| {
        let result = read(&mut env.store, &mut segments);
        if segments.manifest.has_changed {
            segments.save(&mut env.store, doc);
        }
        result
    });
    result.inspect_err(|_| documents.parts.catalog.mark_damaged(env, doc)).ok()
}
