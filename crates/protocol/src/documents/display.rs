//! Keeping views in step with the store, and telling their watchers.

use super::manifest::Keep;
use super::preview;
use super::state::{Documents, Visible};
use super::view::{View, ViewState};
use crate::api::{Output, Rejection};
use crate::change::{Change, DocId};
use crate::env::Env;
use driftline_text::{Document, Error, Span, Splice};

/// Why a view is made again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    NewerBase,
    Other,
}

impl Documents {
    /// Builds it if need be, which may evict others.
    pub fn view(&mut self, env: &mut Env, doc: DocId) -> Result<&mut View, Rejection> {
        self.catch_up_view(env, doc);
        if self.views.get(doc).is_none() {
            let document = self.visible_copy(env, doc).ok_or(Rejection::Damaged)?;
            let view = View::new(document, self.catalog[doc].revision, self.purge_level(doc).index, env.now);
            self.views.make_room_for(view.weight);
            self.views.insert(doc, Box::new(view));
            self.views.review_later(env.now);
            self.to_thin.insert(doc);
        }
        let view = self.views.get_mut(doc).expect("built above");
        view.used = env.now;
        if view.state == ViewState::Frozen { Err(Rejection::Damaged) } else { Ok(view) }
    }

    /// Ends one watch. Returns whether there was any.
    pub fn unwatch(&mut self, env: &mut Env, doc: DocId) -> bool {
        let Some(view) = self.views.get_mut(doc).filter(|view| view.watchers > 0) else { return false };
        view.watchers -= 1;
        self.views.make_room_for(0);
        self.views.review_later(env.now);
        true
    }

    /// Puts a change that was just journalled before the user.
    pub(super) fn show(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        self.stranded.disturb(doc);
        if self.shows_old_copy(doc) {
            return;
        }
        let mut splices = Vec::new();
        match (self.views.get_mut(doc), self.previews.get_mut(doc)) {
            (Some(view), _) if view.state == ViewState::Frozen => {}
            (Some(view), _) if view.state != ViewState::Live => return,
            (Some(view), None) if view.document.is_thin() => {
                let lacks_anchor =
                    |edit| matches!(view.document.apply_reporting(edit, &mut splices), Err(Error::UnknownAnchor(_)));
                if change.edits.iter().any(lacks_anchor) {
                    view.state = ViewState::Behind(change.basis);
                    self.views_behind.push(doc);
                    return self.announce(env, doc, splices, None, None);
                }
            }
            (Some(view), None) => {
                for edit in &change.edits {
                    let _garbage = view.document.apply_what_fits(edit, Some(&mut splices));
                }
            }
            (Some(view), Some(preview)) => {
                let hid_nothing = preview.hidden.is_empty();
                preview::apply(&mut view.document, change, &mut preview.hidden, &mut splices);
                if hid_nothing && !preview.hidden.is_empty() {
                    // The marker may be one that the view or the journal's summaries had dropped.
                    splices = self.widen_view(env, doc, Keep::Named);
                }
            }
            // Only a view can tell whether this one is hidden.
            (None, Some(preview)) if change.basis < preview.at.index || !preview.hidden.is_empty() => {
                self.announce(env, doc, splices, None, None);
                return drop(self.view(env, doc));
            }
            (None, _) => {}
        }
        self.announce(env, doc, splices, Some(change.span()), None);
    }

    /// Must follow the changes that a poll hears. A backlog has thousands of late ones, and they share one widening.
    pub fn catch_up_views(&mut self, env: &mut Env) {
        std::mem::take(&mut self.views_behind).into_iter().for_each(|doc| self.catch_up_view(env, doc));
    }

    fn catch_up_view(&mut self, env: &mut Env, doc: DocId) {
        let Some(ViewState::Behind(basis)) = self.views.get(doc).map(|view| view.state) else { return };
        if self.visible(doc) != Visible::Base {
            return self.rebuild_view(env, doc);
        }
        env.counts.bump("view widened for a late edit");
        // More are likely to follow from the same absence.
        let seen = self.stored(env, doc).seen_at(basis);
        let splices = self.widen_view(env, doc, Keep::Also(&seen));
        self.announce(env, doc, splices, None, None);
    }

    /// Makes a view again, with the markers that its changes name. Returns what that does to its text.
    fn widen_view(&mut self, env: &mut Env, doc: DocId, keep: Keep) -> Vec<Splice> {
        let (copy, view) = (self.copy(env, doc, keep), self.views.get_mut(doc).expect("it has a view"));
        let Some(copy) = copy else {
            view.state = ViewState::Frozen;
            return Vec::new();
        };
        let splices = view.replace(copy);
        if matches!(keep, Keep::Also(seen) if !seen.is_empty()) {
            // Those were dear to find, so they stay until cleanup next looks at the view.
            view.markers_left = view.document.markers();
        }
        splices
    }

    /// Drops the markers of each view that has come to have many. Doing that once a poll lets many late edits share one
    /// widening.
    pub fn thin_views(&mut self, env: &mut Env) {
        for doc in std::mem::take(&mut self.to_thin) {
            let (may_thin, awaits_purge) = (self.may_thin(doc), self.awaits_purge(doc));
            let Some(view) = self.views.get_mut(doc).filter(|it| it.is_due_for_thinning(&env.thresholds)) else {
                continue;
            };
            if awaits_purge || view.purging.is_some() {
                // It would go on counting the markers that it dropped, though they were gone from the disk.
                self.to_thin.insert(doc);
            } else if may_thin {
                env.counts.bump("view thinned");
                view.thin();
            }
        }
    }

    /// Has the next [`Documents::thin_views`] look at this view, whatever it had to keep before.
    pub fn thin_view_soon(&mut self, doc: DocId) {
        self.views.get_mut(doc).into_iter().for_each(|view| view.markers_left = 0);
        self.to_thin.insert(doc);
    }

    /// Only a view that can be made again, and in which a missing anchor says that it must be.
    fn may_thin(&self, doc: DocId) -> bool {
        match self.visible(doc) {
            Visible::Base => true,
            Visible::Preview => self.previews.get(doc).is_some_and(|preview| preview.hidden.is_empty()),
            Visible::Lead => self.leads.get(doc).is_some_and(|lead| lead.hidden.is_empty()),
            Visible::OldCopy => false,
        }
    }

    /// Whether the document's view is behind its purge level. One that is made from summaries is not purged in place, but
    /// made again after each compaction.
    pub fn awaits_purge(&self, doc: DocId) -> bool {
        let is_purged_in_place = self.visible(doc) == Visible::Base && !self.catalog[doc].has_summaries();
        is_purged_in_place && self.views.get(doc).is_some_and(|view| view.purged.0 < self.purge_level(doc).index)
    }

    /// Lets the view drop the markers that have just gone into a segment or a sealed part, or have been purged from one.
    pub(super) fn refresh_view(&mut self, env: &mut Env, doc: DocId) {
        if self.visible(doc) == Visible::Base
            && self.views.get(doc).is_some_and(|view| view.state == ViewState::Live)
            && let Some((copy, view)) = self.copy(env, doc, Keep::Named).zip(self.views.get_mut(doc))
        {
            let _same_text = view.replace(copy);
            self.to_thin.insert(doc);
        }
    }

    /// Puts a base or a preview that has just been saved before the user. `base` spares loading it.
    pub fn show_base(&mut self, env: &mut Env, doc: DocId, base: Option<Document>) {
        if matches!(self.visible(doc), Visible::Base | Visible::Preview) {
            let is_of_use = self.previews.get(doc).is_some() || !self.catalog[doc].has_summaries();
            self.grow_view(env, doc, base.filter(|_| is_of_use));
        }
        self.stranded.disturb(doc);
        self.observe_growth(env, doc);
    }

    /// For a visible copy that has only gained edits.
    pub(super) fn grow_view(&mut self, env: &mut Env, doc: DocId, base: Option<Document>) {
        self.replace_view(env, doc, Cause::NewerBase, base);
    }

    /// Must follow any other change to the visible copy, such as a withdrawal.
    pub fn rebuild_view(&mut self, env: &mut Env, doc: DocId) {
        self.replace_view(env, doc, Cause::Other, None);
    }

    fn replace_view(&mut self, env: &mut Env, doc: DocId, cause: Cause, newer_base: Option<Document>) {
        // A newer base only adds edits, unless it passes a write-off or the view has missed a withdrawal while it was frozen.
        // Any other replacement may have withdrawn, moved or hidden some.
        let was_frozen = self.views.get(doc).is_some_and(|view| view.state == ViewState::Frozen);
        let write_offs = self.progress.write_offs(self.progress.held().index, self.progress.newest().index);
        let may_reorder = cause == Cause::Other || was_frozen || !write_offs.is_empty();
        let is_preview = self.previews.get(doc).is_some();
        let (mut splices, from) = (Vec::new(), self.catalog[doc].revision);
        // The markers may differ though the text, and so the revision, does not.
        self.catalog[doc].measured = None;
        if let Some(mut view) = self.views.take(doc) {
            let document = match newer_base {
                Some(base) => Some(self.with_journal(env, doc, base, Keep::Named)),
                None => self.visible_copy(env, doc),
            };
            let Some(document) = document else {
                view.state = ViewState::Frozen;
                return self.views.insert(doc, view);
            };
            if may_reorder && !document.reordered(&view.document).is_empty() {
                // Splices cannot say which of two passages has moved.
                view.history.forget_through(from);
            }
            splices = view.replace(document);
            self.views.insert(doc, view);
            self.to_thin.insert(doc);
            if splices.is_empty() {
                return;
            }
        } else if let Some(preview) = newer_base.filter(|_| is_preview) {
            // Finds out which changes are hidden.
            self.with_journal(env, doc, preview, Keep::Named);
        }
        self.announce(env, doc, splices, None, None);
        if let Some(view) = self.views.get_mut(doc).filter(|_| may_reorder || is_preview) {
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
        let meta = &mut self.catalog[doc];
        let from = meta.revision;
        meta.revision.0 += 1;
        let Some(view) = self.views.get_mut(doc) else { return };
        splices.iter().for_each(|splice| view.history.push(from, splice));
        // A delete of what was deleted already makes no splice.
        if let Some(ids) = ids.filter(|_| splices.is_empty() || splices.iter().any(|splice| splice.deleted > 0)) {
            view.note_delete(ids, &env.thresholds);
        }
        if view.is_due_for_thinning(&env.thresholds) {
            self.to_thin.insert(doc);
        }
        if view.watchers > 0 {
            let (doc, revision, edit_id) = (meta.name.clone(), meta.revision, edit_id.map(String::from));
            let runs = view.document.runs_added_by(&splices);
            env.effects.emit(Output::Changed { doc, revision, splices, runs, ids, edit_id });
        }
    }
}
