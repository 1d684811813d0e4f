//! Notices of text that this peer has shown in two orders.

use super::{Answer, App};
use axum::Json;
use axum::extract::State;
use driftline_node::ids::Ids;
use driftline_protocol::Inspector;
use driftline_protocol::api::{self, SwappedPassage};
use driftline_protocol::naming::pinned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reordering {
    /// Rises from one to the next.
    pub number: u64,
    /// When the new order was first shown.
    pub at: u64,
    /// None if it may be any document.
    pub doc: Option<String>,
    pub kind: ReorderingKind,
    /// The passages that changed sides, in their old order. A long one is shortened to its two ends.
    pub before: Vec<String>,
    /// The same in their new order.
    pub after: Vec<String>,
    /// Where the first of them that is left stands now.
    pub position: Option<usize>,
    /// Of the text at `position`, by which it can be found in a later text.
    pub ids: Option<Ids>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ReorderingKind {
    Swapped,
    Guessed,
}

impl Reordering {
    fn of(api::Reordering { number, at, doc, passages }: api::Reordering, peer: &mut Inspector) -> Reordering {
        let kind = if passages.is_some() { ReorderingKind::Swapped } else { ReorderingKind::Guessed };
        let mut passages = passages.unwrap_or_default();
        let mut ids = passages.iter().flat_map(|passage| &passage.ids);
        let (position, ids) = ids
            .find_map(|&ids| Some((peer.stretches_of(&pinned(doc.as_ref()?), ids).first()?.start, Ids(ids))))
            .unzip();
        let texts = |passages: &[SwappedPassage]| passages.iter().map(|it| it.excerpt.clone()).collect();
        let after = texts(&passages);
        passages.sort_by_key(|passage| passage.was_at);
        let doc = doc.map(|identity| peer.name_of(&identity));
        Reordering { number, at: at.unix_seconds, doc, kind, before: texts(&passages), after, position, ids }
    }
}

/// Text that this peer has shown in one order and then in another, oldest first
#[utoipa::path(get, path = "/v1/reorderings", responses((status = OK, body = [Reordering])))]
pub(super) async fn reorderings(State(app): State<App>) -> Answer<Vec<Reordering>> {
    let all = app.engine.inspect(|node| {
        Ok(node.peer.reorderings().into_iter().map(|notice| Reordering::of(notice, &mut node.peer)).collect())
    });
    all.await.map(Json)
}
