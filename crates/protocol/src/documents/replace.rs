//! Putting another copy of a document in place of the one that its user sees.
//!
//! Only that can change the order of text, so this is where each such change is noticed and
//! [recorded](super::reorderings), in the commit that makes it.

use super::chapters::Outgoing;
use super::display::with_visible;
use super::reorderings::Reorderings;
use super::segments::ThinCopy;
use super::state::Documents;
use super::stranded;
use super::transition::{Copies, Effect, Transition};
use crate::api::SwappedPassage;
use crate::change::{Change, DocId};
use crate::env::{EditEvent, Env};
use crate::first::First;
use crate::naming::is_hidden;
use driftline_text::{Document, Span, Swapped, Version, swapped};
use std::ops::{Deref, DerefMut};

/// How many characters of each end of a long passage its notice has.
const EXCERPT_END: usize = 60;

/// The [`Documents`], with leave to change which copies one of them has. Only [`replace_visible`] gives that.
pub struct Replacing<'a> {
    documents: &'a mut Documents,
    doc: DocId,
    /// A base or preview that was just stored and is the visible copy, so that it need not be loaded again.
    pub(super) at_hand: Option<ThinCopy>,
}

impl Replacing<'_> {
    /// The document whose copies may change.
    pub fn doc(&self) -> DocId {
        self.doc
    }
}

impl Deref for Replacing<'_> {
    type Target = Documents;

    fn deref(&self) -> &Documents {
        self.documents
    }
}

impl DerefMut for Replacing<'_> {
    fn deref_mut(&mut self) -> &mut Documents {
        self.documents
    }
}

/// Lets `replace` change the copies that the store has of a document. Then it shows the result, and records what has changed
/// sides.
///
/// Panics if `replace` does what this `transition` may not.
pub fn replace_visible(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    transition: Transition,
    replace: impl FnOnce(&mut Env, &mut Replacing),
) {
    let outgoing = Outgoing::of(env, documents, doc, transition);
    let (effect, from) = (transition.effect(documents, doc), Copies::of(documents, doc));
    // A document that is arriving cannot be read, and has shown no order that could change.
    let is_arriving = documents.is_unread(doc);
    let earlier = (effect == Effect::MayReorder).then(|| with_visible(env, documents, doc, first_ids));
    let earlier = earlier.filter(|earlier| earlier.is_some() || !is_arriving);
    let may_have_some = earlier.is_some() && documents.stranded.contains(doc);
    let beside = if may_have_some { stranded::made_beside(&mut env.store, doc) } else { Vec::new() };

    let mut replacing = Replacing { documents, doc, at_hand: None };
    replace(env, &mut replacing);
    let (at_hand, to) = (replacing.at_hand, Copies::of(documents, doc));
    assert!(transition.allows(from, to), "{transition:?} has led from {from:?} to {to:?}");

    match (effect, transition) {
        (Effect::Unseen, _) => assert!(documents.views.get(doc).is_none(), "a view is older than the start"),
        (Effect::Adds, _) if at_hand.is_some() => documents.replace_view(env, doc, at_hand),
        // Another copy covers the new one.
        (Effect::Adds, Transition::NewBase(_) | Transition::NewPreview(_)) => {}
        _ => documents.replace_view(env, doc, None),
    }
    if matches!(effect, Effect::Adds | Effect::MayReorder) {
        documents.observe_growth(env, doc);
    }
    if let Some(earlier) = earlier {
        note_new_order(env, documents, doc, earlier, beside);
    }
    if let Some(outgoing) = outgoing {
        outgoing.tell(env, documents, doc);
    }
}

/// Compares the visible text with the `earlier` one, which is None if that could not be read. Of the changes that were
/// made `beside` stranded text, those that have changed sides get a report.
fn note_new_order(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    earlier: Option<Vec<Span>>,
    mut beside: Vec<Change>,
) {
    if is_hidden(documents.identity(doc)) {
        return;
    }
    let compare = |documents: &Documents, copy: &Document| Some(swaps(documents, doc, earlier.as_ref()?, copy));
    let (swaps, name) = (with_visible(env, documents, doc, compare).flatten(), documents.identity(doc).clone());
    let Some((earlier, swaps)) = earlier.zip(swaps) else {
        env.counts.bump("order guessed");
        return documents.parts.reorderings.note_guess(env, Some(&name));
    };
    for passages in swaps.into_iter().filter(|passages| !passages.is_empty()) {
        env.counts.bump("new order shown");
        let own = passages.iter().flat_map(|passage| &passage.ids).copied().filter(|&ids| documents.is_ours(ids));
        let own = Version::from(Vec::from_iter(own));
        Reorderings::note_own(&mut env.store, &own);
        let changes = Vec::from_iter(beside.extract_if(.., |change| own.touches(change.span())));
        env.counts.add("live edit changed sides", changes.len() as u64);
        env.effects.tell(EditEvent::ChangedSides { doc, changes });
        documents.parts.reorderings.note(env, Some(&name), Some(passages));
    }
    documents.parts.reorderings.at_start_of_poll.entry(doc).or_insert(earlier);
}

fn first_ids(documents: &Documents, copy: &Document) -> Vec<Span> {
    documents.renumberings.first_runs(copy.runs(0..copy.len()))
}

/// What has changed sides since the `earlier` text, and since the start of the poll if that involves more. One replacement
/// can take text away and the next bring it back elsewhere, as when a revoked peer's delete comes and goes.
fn swaps(documents: &Documents, doc: DocId, earlier: &[Span], copy: &Document) -> [Vec<SwappedPassage>; 2] {
    let now = first_ids(documents, copy);
    let with_text = |Swapped { ids, was_at }| {
        let stretches = ids.iter().flat_map(|&ids| copy.stretches_of(documents.renumberings.current(First(ids))));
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
