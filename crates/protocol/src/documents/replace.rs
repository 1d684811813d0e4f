//! Putting another copy of a document in place of the one that its user sees.
//!
//! Only that can change the order of text, so this is where each such change is noticed and
//! [recorded](super::reorderings), in the commit that makes it.

use super::display::with_visible;
use super::reorderings::Reorderings;
use super::state::Documents;
use crate::api::SwappedPassage;
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::naming::is_hidden;
use driftline_text::{Document, Span, Swapped, Version, swapped};

/// How many characters of each end of a long passage its notice has.
const EXCERPT_END: usize = 60;

/// Lets `replace` change what the store has of the document, as for a withdrawal, a refresh, a merge, a re-issue, a repair
/// or a write-off. Then it shows the result, and records what has changed sides.
pub fn replace_visible(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    replace: impl FnOnce(&mut Env, &mut Documents),
) {
    let earlier = with_visible(env, documents, doc, first_ids);
    replace(env, documents);
    documents.rebuild_view(env, doc);
    documents.observe_growth(env, doc);
    if is_hidden(documents.name(doc)) {
        return;
    }
    let compare = |documents: &Documents, copy: &Document| Some(swaps(documents, doc, earlier.as_ref()?, copy));
    let (swaps, name) = (with_visible(env, documents, doc, compare).flatten(), documents.name(doc).clone());
    let Some((earlier, swaps)) = earlier.zip(swaps) else {
        env.counts.bump("order guessed");
        return documents.reorderings.note_guess(env, Some(&name));
    };
    for passages in swaps.into_iter().filter(|passages| !passages.is_empty()) {
        env.counts.bump("new order shown");
        let own = passages.iter().flat_map(|passage| &passage.ids).copied().filter(|&ids| documents.is_ours(ids));
        Reorderings::note_own(&mut env.store, &Vec::from_iter(own).into());
        documents.reorderings.note(env, Some(&name), Some(passages));
    }
    documents.reorderings.at_start_of_poll.entry(doc).or_insert(earlier);
}

/// Shows `base`, a base or a preview of checkpoint `at`, once `save` has stored it.
pub fn replace_ground(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: Document,
    at: Index,
    save: impl FnOnce(&mut Env, &mut Documents, &Document),
) {
    let meta = &documents.catalog[doc];
    let shown = if meta.is_damaged() { meta.base.left_at.unwrap_or(meta.base.at) } else { documents.shown(doc).index };
    let may_reorder =
        !documents.progress.write_offs(shown, at).is_empty() || meta.is_damaged() && documents.stranded.contains(doc);
    if may_reorder && !documents.shows_old_copy(doc) {
        replace_visible(env, documents, doc, |env, documents| save(env, documents, &base));
    } else {
        // It only adds edits, so there is no need to load the copy that it replaces.
        save(env, documents, &base);
        if !documents.shows_old_copy(doc) && documents.previews.at(doc).is_none_or(|preview| preview.index == at) {
            documents.replace_view(env, doc, Some(base));
        }
        documents.observe_growth(env, doc);
    }
    documents.stranded.disturb(doc);
}

fn first_ids(documents: &Documents, copy: &Document) -> Vec<Span> {
    documents.renames.original_runs(copy.runs(0..copy.len()))
}

/// What has changed sides since the `earlier` text, and since the start of the poll if that involves more. One replacement
/// can take text away and the next bring it back elsewhere, as when a revoked peer's delete comes and goes.
fn swaps(documents: &Documents, doc: DocId, earlier: &[Span], copy: &Document) -> [Vec<SwappedPassage>; 2] {
    let now = first_ids(documents, copy);
    let with_text = |Swapped { ids, was_at }| {
        let stretches = ids.iter().flat_map(|&ids| copy.stretches_of(documents.renames.current(ids)));
        let text = String::from_iter(stretches.filter_map(|stretch| copy.slice(stretch).ok()));
        SwappedPassage { excerpt: excerpt(text), ids, was_at }
    };
    let involves_more = |passages: &Vec<Swapped>| {
        let earlier = Version::from(earlier.to_vec());
        passages.iter().flat_map(|passage| &passage.ids).any(|&ids| !earlier.covers(ids))
    };
    let in_all = documents.reorderings.at_start_of_poll.get(&doc).map(|first| swapped(first, &now));
    [swapped(earlier, &now), in_all.filter(involves_more).unwrap_or_default()]
        .map(|passages| passages.into_iter().map(with_text).collect())
}

fn excerpt(mut text: String) -> String {
    let mut starts = text.char_indices().map(|(at, _)| at);
    if let (Some(from), Some(to)) = (starts.nth(EXCERPT_END), starts.nth_back(EXCERPT_END - 1)) {
        text.replace_range(from..to, "…");
    }
    text
}
