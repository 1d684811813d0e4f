//! Bringing the markers that late changes name into a base's summaries, a step in each turn, before those changes are taken.
//!
//! That reads many segments, which takes seconds. It changes only a cache, so nothing depends on it: whoever needs a marker that
//! the summaries lack gets it from the segments at once.

use super::changes::is_dead;
use super::copies::with_segments;
use super::display::bring_markers_back;
use super::journal;
use super::segments::Segments;
use super::state::Documents;
use super::summaries::{Keep, Walk};
use super::view::ViewState;
use super::widenings::{Stage, Ticket, Widening};
use crate::allowance::Task;
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::store::{Damaged, Store};
use driftline_text::{Edit, Span, Version};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A compaction makes a widening begin again. After so many, its changes wait no longer.
const MOST_BEGINNINGS: u32 = 3;

/// The characters of the base's segments that a neighbour's `change` is anchored at, and that may have to be read from those.
pub fn anchors_in_doubt(documents: &Documents, doc: DocId, change: &Change) -> Vec<Span> {
    let meta = &documents.catalog[doc];
    // A newer change names only what is live in the base.
    if !meta.has_segments
        || change.basis >= meta.base.at
        || !documents.is_whole(doc)
        || documents.holds(doc, change.span())
        || is_dead(documents, change)
    {
        return Vec::new();
    }
    let view = documents.views.get(doc);
    let anchors =
        change.edits.iter().filter_map(|it| if let Edit::Insert { anchor, .. } = it { *anchor } else { None });
    let is_in_view = |id| view.is_some_and(|view| view.document.position_of(id).is_some());
    anchors.filter(|&id| documents.level(doc).cut.contains(id) && !is_in_view(id)).map(Span::from).collect()
}

/// For the `anchors` of late changes, with the `basis` of the first, or of segments that have arrived. Dropping the ticket cancels it.
pub fn begin_widening(documents: &mut Documents, doc: DocId, basis: Option<Index>, anchors: Version) -> Ticket {
    let ticket = Ticket::default();
    let is_done = Arc::downgrade(&ticket.0);
    documents.widenings.push_back(Widening { doc, basis, anchors, is_done, beginnings: 0, under_way: None });
    ticket
}

/// Whether the next poll has a step to take.
pub fn is_widening(documents: &Documents) -> bool {
    !documents.widenings.is_empty()
}

/// Call it in each poll.
pub fn advance_widenings(env: &mut Env, documents: &mut Documents) {
    while let Some(mut widening) = documents.widenings.pop_front() {
        let (doc, Some(is_done)) = (widening.doc, widening.is_done.upgrade()) else { continue };
        let has_segments = documents.catalog[doc].has_segments && !documents.catalog[doc].is_damaged();
        env.counts.bump("step of a widening");
        if has_segments && with_segments(env, documents, doc, |store, it| step(&mut widening, store, it)) == Some(false)
        {
            documents.widenings.push_front(widening);
        } else {
            is_done.store(true, Ordering::Relaxed);
        }
        if env.allowance.is_spent(Task::Hearing) {
            return;
        }
    }
}

/// Follows a widening, so that the view is built again once for all its `anchors`.
pub fn widen_view_for(env: &mut Env, documents: &mut Documents, doc: DocId, anchors: &Version) {
    let shows_base = documents.is_whole(doc) && !documents.visible(doc).covers_the_base();
    let view = documents.parts.views.get_mut(doc).filter(|it| it.state == ViewState::Live && !it.is_idle(env.now));
    if shows_base && view.is_some_and(|view| view.has_dropped(anchors)) {
        let _same_text = bring_markers_back(env, documents, doc, anchors);
    }
}

/// Returns whether it was the last.
fn step(widening: &mut Widening, store: &mut Store, Segments { manifest, .. }: &mut Segments) -> Result<bool, Damaged> {
    let (within, count, nothing) =
        (manifest.count_within(widening.basis.unwrap_or_default()), manifest.count(), Version::default());
    let layout = manifest.layout();
    widening.under_way.take_if(|(earlier, ..)| *earlier != layout);
    widening.beginnings += u32::from(widening.under_way.is_none());
    if widening.beginnings > MOST_BEGINNINGS {
        return Ok(true);
    }
    let stage = if widening.basis.is_some() { Stage::Checking } else { Stage::Summarising };
    let first = || (layout, stage, Walk::new(0..count, &widening.anchors, Keep::Named));
    let (_, stage, walk) = widening.under_way.get_or_insert_with(first);
    // More changes are likely to follow from the same absence. So it takes all that their author has probably seen: what was live at
    // its checkpoint, and all of the next segment.
    (*stage, *walk) = match (manifest.step(store, walk)?, &mut *stage) {
        (Some(_), Stage::Checking | Stage::Summarising) => return Ok(true),
        (None, Stage::Checking) => (Stage::FindingTheLive, Walk::new(0..within, &nothing, Keep::Also(&nothing))),
        (None, _) => return Ok(false),
        (Some(net), Stage::FindingTheLive) => (
            Stage::FindingTheNext(net.live()),
            Walk::new(within..count.min(within + 1), &nothing, Keep::Also(&nothing)),
        ),
        (Some(next), Stage::FindingTheNext(named)) => {
            let of_journal = journal::outside_anchors(store, widening.doc, &nothing);
            [next.ids(), &widening.anchors, &of_journal].into_iter().for_each(|more| named.merge(more));
            (Stage::Summarising, Walk::new(0..count, named, Keep::Named))
        }
    };
    Ok(false)
}
