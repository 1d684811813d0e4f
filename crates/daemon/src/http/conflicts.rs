//! Passages that people changed while they were apart, and settling them.

use super::conflict_preview::{Rewording, rewordings};
use super::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_node::ids::Ids;
use driftline_protocol::Conflicts;
use driftline_protocol::api::{self, ConflictId, Rejection, Request};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// The same on every peer. It changes when the passage does.
    pub id: String,
    pub doc: String,
    /// Where the passage begins.
    pub position: usize,
    /// The line that it begins in, from 1.
    pub line: usize,
    /// The passage as it reads now, which may be what nobody wrote.
    pub text: String,
    /// The nearest of the rest of its lines, before it and after it.
    pub context: [String; 2],
    /// The character before it, by which it can be found in a later text. None at the start.
    pub after: Option<Ids>,
    /// The character that follows it. None at the end.
    pub before: Option<Ids>,
    /// One may be missing until its author's peer has heard of the conflict.
    pub sides: Vec<Side>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Side {
    /// The name of a peer, or "PERSON on PEER". Empty if nothing says whose it is.
    pub author: String,
    /// A quotation of how that peer had the passage. Empty if it had deleted it. `…` stands for what is not known.
    #[serde(default)]
    #[schema(required)]
    pub had: String,
    /// How the passage reads if this side is chosen: its wording, with all that is in no dispute.
    pub text: String,
    /// The side cannot be chosen, and `text` is only the quotation. Part of it is not known, or choosing might delete other text.
    pub partial: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Which {
    /// Only this document's.
    doc: Option<String>,
}

/// The conflicts that nobody has settled, by document and position
#[utoipa::path(get, path = "/v1/conflicts", params(Which), responses((status = OK, body = [Conflict])))]
pub(super) async fn conflicts(State(app): State<App>, Query(Which { doc }): Query<Which>) -> Answer<Vec<Conflict>> {
    let credits = app.credits.clone();
    let conflicts = app.engine.inspect(move |node| {
        let mut all = Conflicts(&mut node.peer).list(doc.as_deref())?;
        all.sort_by(|a, b| a.0.cmp(&b.0));
        let mut authors = Vec::new();
        for same_doc in all.chunk_by(|a, b| a.0 == b.0) {
            let names = credits.read(node, &same_doc[0].0);
            for (_, api::Conflict { sides, edits, .. }) in same_doc {
                authors.extend(sides.iter().map(|side| {
                    let is_its_only_side = sides.iter().filter(|it| it.author == side.author).count() == 1;
                    Some(names.of_edits(node, side.author?, if is_its_only_side { edits } else { &[] }))
                }));
            }
        }
        let mut authors = authors.into_iter();
        let mut side = |(api::Side { text: had, .. }, choice): (api::Side, Option<String>)| Side {
            author: authors.next().flatten().unwrap_or_default(),
            partial: choice.is_none(),
            text: choice.unwrap_or_else(|| had.clone()),
            had,
        };
        let all = all.into_iter().map(|(doc, conflict)| {
            let api::Conflict { id, position, line, text, context, after, before, sides, choices, .. } = conflict;
            let [after, before] = [after, before].map(|id| id.map(|id| Ids(id.into())));
            let (id, sides) = (format!("{:016x}", id.0), sides.into_iter().zip(choices).map(&mut side).collect());
            Conflict { id, doc: doc.to_string(), position, line, text, context, after, before, sides }
        });
        Ok(all.collect())
    });
    conflicts.await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct Identified {
    /// As the list has it.
    id: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settle {
    /// Takes the place of the passage. Without it, that stays as it reads.
    pub text: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Settled {
    pub id: String,
}

/// Settle a conflict, for everyone. Answers once that is on disk
#[utoipa::path(
    post, path = "/v1/conflicts/{id}/settle", params(Identified), request_body = Settle,
    responses((status = OK, body = Settled))
)]
pub(super) async fn settle(
    State(app): State<App>,
    Path(Identified { id }): Path<Identified>,
    Body(Settle { text }): Body<Settle>,
) -> Answer<Settled> {
    app.engine.request(Request::Settle { conflict: parse(&id)?, text }).await.map(|_| Json(Settled { id }))
}

/// What `settle` would do with the same request. It changes nothing
#[utoipa::path(
    post, path = "/v1/conflicts/{id}/preview", operation_id = "preview_settlement", params(Identified), request_body = Settle,
    responses((status = OK, body = [Rewording]))
)]
pub(super) async fn preview(
    State(app): State<App>,
    Path(Identified { id }): Path<Identified>,
    Body(Settle { text }): Body<Settle>,
) -> Answer<Vec<Rewording>> {
    let id = parse(&id)?;
    let passage = app.engine.inspect(move |node| {
        let mut all = Conflicts(&mut node.peer).list(None)?.into_iter().map(|(_, conflict)| conflict);
        Ok(all.find(|it| it.id.is_of_same_passage(id)).ok_or(Rejection::NoSuchConflict)?.text)
    });
    passage.await.map(|old| Json(rewordings(&old, text.as_ref().unwrap_or(&old))))
}

/// Undo a settlement that this peer has made since it started. The passage reads as before, and is a conflict again
#[utoipa::path(post, path = "/v1/conflicts/{id}/reopen", params(Identified), responses((status = OK, body = Settled)))]
pub(super) async fn reopen(State(app): State<App>, Path(Identified { id }): Path<Identified>) -> Answer<Settled> {
    app.engine.request(Request::Reopen { conflict: parse(&id)? }).await.map(|_| Json(Settled { id }))
}

pub fn parse(id: &str) -> Result<ConflictId, Rejection> {
    u64::from_str_radix(id, 16).map(ConflictId).or(Err(Rejection::NoSuchConflict))
}
