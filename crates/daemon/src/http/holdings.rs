//! Exactly which edits a peer holds. An old fleet has a million runs of them, so the answer is written as it is sent.

use super::App;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use driftline_node::Problem;
use driftline_node::ids::Ids;
use driftline_protocol::api::Rejection;
use driftline_text::Span;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use utoipa::{IntoParams, ToSchema};

const STREAMS_AT_ONCE: usize = 1024;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    /// In runs, which may span edits and documents.
    pub ids: Vec<Ids>,
    /// How far it has read the ledger.
    pub ledger: u64,
    /// Whether that document, or without one any, has come ahead of its markers.
    pub preview: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Which {
    /// Give the ids that a read of this document would show. While it catches up, those are more than the peer holds.
    doc: Option<String>,
}

/// Exactly which edits this peer holds
#[utoipa::path(get, path = "/v1/holdings", params(Which), responses((status = OK, body = Holdings)))]
pub(super) async fn holdings(
    State(app): State<App>,
    Query(Which { doc }): Query<Which>,
) -> Result<impl IntoResponse, Problem> {
    let holdings = app.engine.inspect(move |node| {
        let ledger = node.peer.ledger().map_or(0, |ledger| ledger.index().0);
        let Some(doc) = doc else { return Ok((node.peer.have().clone(), ledger, node.peer.health().previews > 0)) };
        Ok((node.peer.shown(&doc).ok_or(Rejection::NoSuchDocument)?, ledger, node.peer.is_preview(&doc)))
    });
    let (have, ledger, preview) = holdings.await?;
    let parts = (0..have.stream_count()).step_by(STREAMS_AT_ONCE).map(move |first| {
        let mut runs = Vec::from_iter((first > 0).then(String::new));
        for (stream, ranges) in (first..first + STREAMS_AT_ONCE).map_while(|rank| have.nth_stream(rank)) {
            runs.extend(
                ranges.iter().map(|range| serde_json::json!(Ids(Span::new(stream, range.clone()))).to_string()),
            );
        }
        runs.join(",")
    });
    let all = [r#"{"ids":["#.to_owned()]
        .into_iter()
        .chain(parts)
        .chain([format!(r#"],"ledger":{ledger},"preview":{preview}}}"#)]);
    let body = Body::from_stream(futures_util::stream::iter(all.map(Ok::<_, Infallible>)));
    Ok(([(CONTENT_TYPE, "application/json")], body))
}
