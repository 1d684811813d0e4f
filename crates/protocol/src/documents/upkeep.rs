//! Evicting and purging views. [`cleanup`](crate::cleanup) says when, and none of it changes a text.

use super::display::rebuild_view;
use super::state::Documents;
use super::view::VIEW_IDLE_AFTER;
use crate::api::Observation;
use crate::change::DocId;
use crate::env::Env;
use driftline_text::{PurgeCursor, Version};
use std::time::Duration;

/// What [`review_views`] has found.
#[derive(Default)]
pub struct ViewReview {
    /// Their purges have begun, and [`purge_view`] must finish them.
    pub to_purge: Vec<DocId>,
    /// Some view will need another review even if nothing happens.
    pub is_unfinished: bool,
}

/// Evicts idle views, and begins purges. A view with few markers is purged once `patience` has passed since the last time.
pub fn review_views(env: &mut Env, documents: &mut Documents, patience: Duration) -> ViewReview {
    documents.parts.views.note_reviewed();
    let mut review = ViewReview::default();
    documents.views.docs().into_iter().for_each(|doc| review_view(env, documents, doc, patience, &mut review));
    review
}

fn review_view(env: &mut Env, documents: &mut Documents, doc: DocId, patience: Duration, review: &mut ViewReview) {
    let (now, level, shows_base) =
        (env.now, documents.purge_level(doc).index, !documents.visible(doc).covers_the_base());
    let Some(view) = documents.views.get(doc) else { return };
    if view.is_idle(now) && !(view.has_shed() && view.purged.0 >= level) {
        return documents.parts.views.evict(doc);
    }
    if now >= view.holds_markers_until {
        documents.shed_view(env, doc);
    }
    let Some(view) = documents.parts.views.get_mut(doc) else { return };
    view.lighten_history(now, documents.parts.catalog[doc].revision);
    review.is_unfinished |= view.has_heavy_history() || view.watchers == 0;
    if view.watchers == 0 {
        view.weight = view.heap_bytes();
    }
    let is_unpurged = view.purged.0 < level && shows_base;
    let has_many = view.markers() * 8 > view.document.live_bytes() as u64;
    if is_unpurged && view.purging.is_none() && (has_many || now - view.purged.1 >= patience) {
        (view.purged, view.purging) = ((level, now), Some(PurgeCursor::default()));
        review.to_purge.push(doc);
    } else {
        review.is_unfinished |= is_unpurged;
        rest_view(env, documents, doc);
    }
}

/// Packs a fragmented view, once its text has stood still for as long as a view in disuse is kept.
fn rest_view(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let Some(view) = documents.views.get(doc).filter(|view| !view.is_hidden && view.is_fragmented()) else { return };
    if env.now - view.changed < VIEW_IDLE_AFTER {
        return documents.parts.views.review_later(view.changed);
    }
    documents.parts.views.put_to_rest(doc);
    env.counts.bump("view packed");
}

/// Takes a view's purge through so many more `runs`, if it is still `purging`.
pub fn purge_view(env: &mut Env, documents: &mut Documents, doc: DocId, runs: usize) {
    let stable = documents.purge_level(doc).clone();
    let Some(view) = documents.parts.views.get_mut(doc) else { return };
    let Some(mut cursor) = view.purging.take() else { return };
    if !view.document.is_awake() {
        // It has no marker.
        return;
    }
    let markers = view.markers();
    if view.has_shed() {
        // It no longer knows which deletes made its markers. If the base is damaged, the repair will replace it.
        let _same_text = rebuild_view(env, documents, doc, &Version::default());
    } else if !view.document.purge_some(&stable.cut, &mut cursor, runs) {
        view.purging = Some(cursor);
    }
    if documents.views.get(doc).is_some_and(|view| view.markers() < markers) {
        env.effects
            .observe(|| Observation::Discarded { doc: documents.identity(doc).text(), checkpoint: stable.index });
    }
    rest_view(env, documents, doc);
}
