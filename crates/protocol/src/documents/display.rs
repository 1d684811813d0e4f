//! Keeping views in step with the store, and telling their watchers.

use super::catalog::Measurement;
use super::history::{History, about_to_go};
use super::preview;
use super::segments::ThinCopy;
use super::state::Documents;
use super::thin::{seen_at, thin_base, thin_copy, thin_fleet_copy, thin_with_journal};
use super::view::{TIME_TO_PATCH, View, ViewState};
use super::visible::Visible;
use crate::api::{Output, Rejection, Revision};
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::first::First;
use crate::naming::is_hidden;
use crate::time::Time;
use driftline_text::{Document, Error, Id, Span, Splice, Version, for_each_removed_by};
use rand::Rng;
use smallvec::SmallVec;

/// A view holds all the markers of its journal only if their stretches are at most this multiple of `many_markers`.
const HELD_PIECES: u64 = 4;

/// Gives every document a revision that no client has, and tells those who watch. No earlier one is a base from now on.
pub fn renew_revisions(env: &mut Env, documents: &mut Documents, seed: u64) {
    for doc in Vec::from_iter(documents.catalog.iter().map(|(doc, _)| doc)) {
        let meta = &mut documents.parts.catalog[doc];
        let (old, new) = (meta.revision, Revision((env.rng.random::<u64>() ^ seed) >> 1));
        meta.revision = new;
        if let Some(view) = documents.parts.views.get_mut(doc) {
            view.history = History::starting_at(new);
        }
        documents.announce(env, doc, Vec::new(), None, None);
        // The text is the same, so the next listing need not load it.
        let meta = &mut documents.parts.catalog[doc];
        meta.measured =
            meta.measured.filter(|it| it.revision == old).map(|it| Measurement { revision: meta.revision, ..it });
    }
}

/// For an erasure. No conflict can then quote what has been deleted so far.
pub fn forget_quotes(documents: &mut Documents, doc: DocId) {
    documents.parts.views.get_mut(doc).into_iter().for_each(|view| view.history.forget_quotes());
}

/// Looks at the visible copy without keeping a view for it.
pub fn look_at<T>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    look: impl FnOnce(&Document) -> T,
) -> Result<T, Rejection> {
    with_visible(env, documents, doc, |_, copy| look(copy)).ok_or(Rejection::Damaged)
}

/// [`look_at`], for a `look` that needs the documents too. None if the copy is damaged.
pub fn with_visible<T>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    look: impl FnOnce(&Documents, &Document) -> T,
) -> Option<T> {
    match documents.views.get(doc) {
        Some(view) => (view.state == ViewState::Live).then(|| look(documents, &view.document)),
        None => thin_copy(env, documents, doc, &Version::default()).map(|copy| look(documents, &copy.document)),
    }
}

/// The bytes of the visible text, and its markers, whether or not they are in memory.
pub fn measure(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<(u64, u64)> {
    match documents.views.get(doc) {
        Some(view) => (view.state == ViewState::Live).then(|| (view.document.live_bytes() as u64, view.markers())),
        None => thin_copy(env, documents, doc, &Version::default())
            .map(|it| (it.document.live_bytes() as u64, it.markers())),
    }
}

/// Whether a read would include all that was saved under these ids.
pub fn shows(documents: &Documents, doc: DocId, ids: First<Span>) -> bool {
    let ids = documents.renumberings.current(ids);
    match documents.visible(doc) {
        Visible::Base => documents.holds_all(doc, ids),
        Visible::Damaged => false,
        Visible::Preview(preview) => {
            documents.holds_all(doc, ids) && !preview.hidden.touches(ids) && !documents.catalog[doc].is_damaged()
        }
        Visible::OldCopy(stranded) => stranded.shows(&documents.progress, ids),
    }
}

impl Documents {
    /// Builds it if need be, which may evict others.
    pub fn view(&mut self, env: &mut Env, doc: DocId) -> Result<&View, Rejection> {
        self.view_mut(env, doc).map(|view| &*view)
    }

    pub(super) fn view_mut(&mut self, env: &mut Env, doc: DocId) -> Result<&mut View, Rejection> {
        if self.parts.views.get(doc).is_none() {
            let copy = thin_copy(env, self, doc, &Version::default()).ok_or(Rejection::Damaged)?;
            let mut view = View::new(copy, self.parts.catalog[doc].revision, self.purge_level(doc).index, env.now);
            view.is_hidden = is_hidden(self.identity(doc));
            if view.is_hidden {
                self.parts.views.make_room_for_hidden(view.weight);
            } else {
                // One that is about to shed most of its weight need not crowd out the rest.
                self.parts.views.make_room_for(
                    env.now,
                    if view.document.markers() > env.thresholds.many_markers { 0 } else { view.weight },
                );
            }
            self.parts.views.insert(doc, Box::new(view));
            self.parts.views.review_later(env.now);
        } else if self.parts.views.get(doc).is_some_and(|view| !view.document.is_awake()) {
            self.parts.views.review_later(env.now);
        }
        let view = self.parts.views.get_mut(doc).expect("built above");
        view.used = env.now;
        if view.state == ViewState::Frozen { Err(Rejection::Damaged) } else { Ok(view) }
    }

    /// The view, for a client that may come back with patches to this revision.
    pub fn view_to_read(&mut self, env: &mut Env, doc: DocId) -> Result<&View, Rejection> {
        let is_new = self.parts.views.get(doc).is_none();
        let view = self.view_mut(env, doc)?;
        view.awaits_patches_until = env.now + TIME_TO_PATCH;
        if is_new && view.is_light() && view.is_fragmented() {
            self.parts.views.put_to_rest(doc);
        }
        Ok(self.parts.views.get(doc).expect("it was just used"))
    }

    /// The patches that the document's view was kept for have come.
    pub fn note_patched(&mut self, now: Time, doc: DocId) {
        self.parts.views.get_mut(doc).expect("it was just used").awaits_patches_until = now;
    }

    /// The change that led away `from` this revision was a single key, whose client had seen the text of `base`.
    pub fn note_key(&mut self, now: Time, doc: DocId, from: Revision, base: Revision, has_met_a_change: bool) {
        self.parts
            .views
            .get_mut(doc)
            .into_iter()
            .for_each(|view| view.history.note_key(from, base, now, has_met_a_change));
    }

    /// Starts one watch of a view that was just used.
    pub fn watch(&mut self, doc: DocId) {
        self.parts.views.get_mut(doc).expect("it was just used").watchers += 1;
    }

    /// Ends one watch. Returns whether there was any.
    pub fn unwatch(&mut self, env: &mut Env, doc: DocId) -> bool {
        let Some(view) = self.parts.views.get_mut(doc).filter(|view| view.watchers > 0) else { return false };
        view.watchers -= 1;
        self.shed_view(env, doc);
        self.parts.views.make_room_for(env.now, 0);
        self.parts.views.review_later(env.now);
        true
    }

    /// Puts a change that was just journalled before the user.
    pub(super) fn show(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        self.parts.stranded.disturb(doc);
        if self.shows_old_copy(doc) {
            return;
        }
        let mut splices = Vec::new();
        let quote = self.parts.views.get(doc).map(|view| about_to_go(&view.document, &change.edits));
        match (self.parts.views.get_mut(doc), self.parts.previews.get_mut(doc)) {
            (Some(view), _) if view.state == ViewState::Frozen => {}
            (Some(view), None) if view.has_shed() => splices = self.show_on_shed_view(env, doc, change),
            (Some(view), None) => {
                for edit in &change.edits {
                    let _garbage = view.document.apply_reporting(edit, &mut splices);
                }
            }
            (Some(view), Some(preview)) => {
                let stream = change.span().start.stream;
                let had_to_hide = preview.hidden.has_stream(stream);
                preview::apply(&mut view.document, change, &mut preview.hidden, &mut splices);
                // Its anchor may be a marker that the preview has, and only the view lacks.
                if view.has_shed() && !had_to_hide && preview.hidden.has_stream(stream) {
                    env.counts.bump("view of a preview made whole");
                    splices = rebuild_view(env, self, doc, &Version::default()).expect("a preview needs no base");
                }
            }
            // Only a view can tell whether this one is hidden.
            (None, Some(preview)) if change.basis < preview.at.index || !preview.hidden.is_empty() => {
                self.announce(env, doc, splices, None, None);
                return drop(self.view(env, doc));
            }
            (None, _) => {}
        }
        let (from, deleted) =
            (self.parts.catalog[doc].revision, splices.iter().map(|it| it.deleted as u64).sum::<u64>());
        self.announce(env, doc, splices, Some(change.span()), None);
        if let Some(view) = self.parts.views.get_mut(doc).filter(|_| deleted > 0) {
            let mut removed = SmallVec::<[Span; 2]>::new();
            change.edits.iter().for_each(|edit| for_each_removed_by(&mut view.document, edit, |ids| removed.push(ids)));
            // They differ only if the view was built again on the way.
            match removed.iter().map(|ids| ids.len).sum::<u64>() == deleted {
                true => {
                    view.history.name_removed(from, &removed);
                    view.history.quote(from, &quote.unwrap_or_default());
                }
                false => view.history.forget_through(from),
            }
        }
    }

    fn show_on_shed_view(&mut self, env: &mut Env, doc: DocId, change: &Change) -> Vec<Splice> {
        let (mut splices, view) = (Vec::new(), self.parts.views.get_mut(doc).expect("it has shed"));
        for edit in &change.edits {
            // What a delete finds missing is a marker already.
            let Err(Error::UnknownAnchor(anchor)) = view.document.apply_reporting(edit, &mut splices) else { continue };
            if view.is_idle(env.now) {
                self.parts.views.evict(doc);
            } else if let Ok(rest) = widen_view(env, self, doc, anchor, change.basis) {
                splices.extend(rest);
            } else if let Some(view) = self.parts.views.get_mut(doc) {
                view.state = ViewState::Frozen;
            }
            break;
        }
        splices
    }

    /// The last step of [`replace_visible`](super::replace_visible). Without a `newer_base` it loads the visible copy.
    pub(super) fn replace_view(&mut self, env: &mut Env, doc: DocId, newer_base: Option<ThinCopy>) {
        // A newer base only adds edits, unless it passes a write-off or the view has missed a withdrawal while it was frozen.
        // Any other replacement may have withdrawn, moved or hidden some.
        let was_frozen = self.parts.views.get(doc).is_some_and(|view| view.state == ViewState::Frozen);
        let write_offs =
            self.parts.progress.write_offs(self.parts.progress.held().index, self.parts.progress.newest().index);
        let may_reorder = newer_base.is_none() || was_frozen || !write_offs.is_empty();
        let is_preview = self.parts.previews.get(doc).is_some();
        let (mut splices, from) = (Vec::new(), self.parts.catalog[doc].revision);
        if self.parts.views.get(doc).is_some_and(|view| view.has_shed() && view.is_idle(env.now)) {
            self.parts.views.evict(doc);
        }
        // The markers may differ though the text, and so the revision, does not.
        self.parts.catalog[doc].measured = None;
        if let Some(mut view) = self.parts.views.take(doc) {
            let copy = match newer_base {
                Some(base) => Some(thin_with_journal(env, self, doc, base, &Version::default())),
                None => thin_copy(env, self, doc, &Version::default()),
            };
            let Some(copy) = copy else {
                view.state = ViewState::Frozen;
                return self.parts.views.insert(doc, view);
            };
            if may_reorder && !copy.document.reordered(&view.document).is_empty() {
                // Splices cannot say which of two passages has moved.
                view.history.forget_through(from);
            }
            splices = view.replace(copy);
            if self.catalog[doc].has_segments && !self.visible(doc).covers_the_base() {
                // Building it again could only find fewer of the stable markers that came with the segments.
                view.purged.0 = self.purge_level(doc).index;
            }
            self.parts.views.insert(doc, view);
            self.shed_view(env, doc);
            if splices.is_empty() {
                return;
            }
        } else if let Some(preview) = newer_base.filter(|_| is_preview) {
            // Finds out which changes are hidden.
            self.with_journal(env, doc, preview.document);
        }
        self.announce(env, doc, splices, None, None);
        if let Some(view) = self.parts.views.get_mut(doc).filter(|_| may_reorder || is_preview) {
            view.history.mark_displacing(from);
        }
    }

    /// Moves on to the next revision, and tells those who watch.
    pub(super) fn announce(
        &mut self,
        env: &mut Env,
        doc: DocId,
        splices: Vec<Splice>,
        ids: Option<Span>,
        edit_id: Option<&str>,
    ) {
        let from = self.parts.catalog[doc].revision;
        let meta = self.parts.catalog.revise(doc);
        self.parts.views.note_growth(doc, &splices);
        let Some(view) = self.parts.views.get_mut(doc) else { return };
        splices.iter().for_each(|splice| view.history.push(from, splice));
        if !splices.is_empty() {
            view.history.date(from, env.now);
        }
        (view.changed, view.shed.is_weighed) = (env.now, false);
        if edit_id.is_some() {
            view.awaits_edits_until = env.now + TIME_TO_PATCH;
        }
        if view.watchers > 0 {
            let (doc, revision, edit_id) = (meta.identity.text(), meta.revision, edit_id.map(String::from));
            let runs = self.parts.renumberings.first_runs(view.document.runs_added_by(&splices));
            let ids = ids.map(|ids| self.parts.renumberings.first(ids).0);
            env.effects.emit(Output::Changed { doc, revision, splices, runs, ids, edit_id });
        }
    }
}

/// For a change with this `basis`, whose `anchor` the view lacks. More are likely to follow from the same absence.
fn widen_view(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    anchor: Id,
    basis: Index,
) -> Result<Vec<Splice>, Rejection> {
    documents.parts.catalog[doc].late_anchors.insert(anchor.into());
    let seen = seen_at(env, documents, doc, basis, None);
    env.counts.add("view widened for a late edit", u64::from(!seen.is_empty()));
    bring_markers_back(env, documents, doc, &seen)
}

/// [`rebuild_view`], for a change that names a marker which the view has dropped. More such changes may follow.
pub(super) fn bring_markers_back(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    keep: &Version,
) -> Result<Vec<Splice>, Rejection> {
    env.counts.bump("view widened");
    let was_in_vain = documents.views.get(doc).is_some_and(|view| env.now < view.holds_markers_until);
    let fits = documents.catalog[doc].journal.deleted_pieces <= HELD_PIECES * env.thresholds.many_markers;
    let splices = if was_in_vain && fits && documents.previews.get(doc).is_none() {
        // A long journal is thinned as it is read, and that has dropped the wrong markers.
        let base = thin_base(env, documents, doc, keep).ok_or(Rejection::Damaged)?;
        let copy = ThinCopy { document: documents.with_journal(env, doc, base.document), ..base };
        documents.parts.views.get_mut(doc).expect("it holds markers").replace(copy)
    } else {
        rebuild_view(env, documents, doc, keep)?
    };
    let (meta, views) = (&documents.parts.catalog[doc], &mut documents.parts.views);
    let read = meta.journal.bytes + views.get(doc).filter(|_| meta.has_segments).map_or(0, View::markers);
    views.hold_markers(env.now, env.lag, doc, read);
    Ok(splices)
}

/// Builds a view that has shed its markers again, with those that its journal names and those among `keep`. Returns what
/// that does to its text.
pub(super) fn rebuild_view(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    keep: &Version,
) -> Result<Vec<Splice>, Rejection> {
    let copy = thin_fleet_copy(env, documents, doc, keep).ok_or(Rejection::Damaged)?;
    env.counts.bump(if copy.missing.is_some() { "view built again, thin" } else { "view made whole" });
    Ok(documents.parts.views.get_mut(doc).map(|view| view.replace(copy)).unwrap_or_default())
}

/// Follows a compaction that has taken markers out of segments. A view cannot tell which of those that it lacks have gone.
pub(super) fn refresh_view(env: &mut Env, documents: &mut Documents, doc: DocId) {
    documents.parts.catalog[doc].measured = None;
    let is_live = documents.views.get(doc).is_some_and(|view| view.state == ViewState::Live);
    if is_live && !documents.visible(doc).covers_the_base() {
        let _same_text = rebuild_view(env, documents, doc, &Version::default());
    }
}
