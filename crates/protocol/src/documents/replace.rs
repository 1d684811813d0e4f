//! Putting another copy of a document in place of the one that its user sees.
//!
//! Only that can change the order of text, so this is where each such change is noticed and
//! [recorded](super::reorderings), in the commit that makes it.

use super::state::Documents;
use super::view::ViewState;
use crate::api::SwappedPassage;
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::naming::is_hidden;
use driftline_text::{Document, Span, Swapped, swapped};
use std::borrow::Cow;

/// How many characters of each end of a long passage its notice has.
const EXCERPT_END: usize = 60;

impl Documents {
    /// Lets `replace` change what the store has of the document, as for a withdrawal, a refresh, a merge, a re-issue, a
    /// repair or a write-off. Then it shows the result, and records what has changed sides.
    pub fn replace_visible<T>(
        &mut self,
        env: &mut Env,
        doc: DocId,
        replace: impl FnOnce(&mut Env, &mut Documents) -> T,
    ) -> T {
        let earlier = self.with_visible(env, doc, Documents::first_ids_of);
        let result = replace(env, self);
        self.rebuild_view(env, doc);
        self.observe_growth(env, doc);
        let passages = earlier.and_then(|ids| self.with_visible(env, doc, |it, copy| it.swapped_since(&ids, copy)));
        if passages.as_ref().is_none_or(|passages| !passages.is_empty()) && !is_hidden(self.name(doc)) {
            env.counts.bump(if passages.is_some() { "new order shown" } else { "order guessed" });
            let ids = passages.iter().flatten().flat_map(|passage| &passage.ids).copied();
            super::Reorderings::note_own(&mut env.store, &Vec::from_iter(ids.filter(|&ids| self.is_ours(ids))).into());
            self.reorderings.note(env, Some(&self.catalog[doc].name), passages);
        }
        result
    }

    /// Shows `base`, a base or a preview of checkpoint `at`, once `save` has stored it.
    pub fn replace_ground(
        &mut self,
        env: &mut Env,
        doc: DocId,
        base: Document,
        at: Index,
        save: impl FnOnce(&mut Env, &mut Documents, &Document),
    ) {
        let meta = &self.catalog[doc];
        let shown = if meta.is_damaged() { meta.base.left_at.unwrap_or(meta.base.at) } else { self.shown(doc).index };
        let may_reorder =
            !self.progress.write_offs(shown, at).is_empty() || meta.is_damaged() && self.stranded.contains(doc);
        if may_reorder && !self.shows_old_copy(doc) {
            self.replace_visible(env, doc, |env, documents| save(env, documents, &base));
        } else {
            // It only adds edits, so there is no need to load the copy that it replaces.
            save(env, self, &base);
            if !self.shows_old_copy(doc) && self.previews.at(doc).is_none_or(|preview| preview.index == at) {
                self.replace_view(env, doc, Some(base));
            }
            self.observe_growth(env, doc);
        }
        self.stranded.disturb(doc);
    }

    /// Looks at the visible copy without keeping a view for it. None if it is damaged.
    pub fn with_visible<T>(
        &mut self,
        env: &mut Env,
        doc: DocId,
        look: impl FnOnce(&Documents, &Document) -> T,
    ) -> Option<T> {
        let copy = match self.views.get(doc) {
            Some(view) if view.state == ViewState::Frozen => return None,
            Some(view) => Cow::Borrowed(&view.document),
            None => Cow::Owned(self.visible_copy(env, doc)?),
        };
        Some(look(self, &copy))
    }

    fn first_ids_of(&self, copy: &Document) -> Vec<Span> {
        self.renames.original_runs(copy.runs(0..copy.len()))
    }

    fn swapped_since(&self, earlier: &[Span], copy: &Document) -> Vec<SwappedPassage> {
        let with_text = |Swapped { ids, was_at }| {
            let stretches = ids.iter().flat_map(|&ids| copy.stretches_of(self.renames.current(ids)));
            let text = String::from_iter(stretches.filter_map(|stretch| copy.slice(stretch).ok()));
            SwappedPassage { excerpt: excerpt(text), ids, was_at }
        };
        swapped(earlier, &self.first_ids_of(copy)).into_iter().map(with_text).collect()
    }
}

fn excerpt(mut text: String) -> String {
    let mut starts = text.char_indices().map(|(at, _)| at);
    if let (Some(from), Some(to)) = (starts.nth(EXCERPT_END), starts.nth_back(EXCERPT_END - 1)) {
        text.replace_range(from..to, "…");
    }
    text
}
