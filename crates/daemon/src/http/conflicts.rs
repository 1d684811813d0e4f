//! Passages that people changed while they were apart, and settling them.

use super::conflict_preview::{Rewording, rewordings};
use super::{Answer, App, Body, long_json};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use driftline_node::ids::Ids;
use driftline_node::problem::Problem;
use driftline_protocol::api::{self, ConflictId, Rejection, Request};
use driftline_protocol::{Conflicts, Listing};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::mem::take;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

/// In bytes of all passages. The answer has each about three times.
const LONGEST_AT_ONCE: usize = 2 << 20;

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
pub(super) async fn conflicts(State(app): State<App>, Query(Which { doc }): Query<Which>) -> Result<Response, Problem> {
    let (credits, mut listing) = (app.credits.clone(), Listing::of(doc.as_deref()));
    let mut turn = None;
    let mut all = loop {
        let step = app.engine.inspect(move |node| Ok((Conflicts(&mut node.peer).go_on(&mut listing)?, listing)));
        let found;
        (found, listing) = step.await?;
        match found {
            Some(all) => break all,
            // Each has a copy of a document, and the next may find the work done.
            None if turn.is_none() => turn = Some(Arc::new(app.long_listing.clone().lock_owned().await)),
            None => {
                let turn = turn.clone();
                (listing, _) = off_the_thread(move || (listing.worked_on(), turn)).await;
            }
        }
    };
    let conflicts = app.engine.inspect(move |node| {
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
    let all: Vec<Conflict> = conflicts.await?;
    let is_short = all.iter().map(|it| it.text.len()).sum::<usize>() <= LONGEST_AT_ONCE;
    Ok(if is_short {
        Json(all).into_response()
    } else {
        long_json::response(all.into_iter().map(into_value).collect())
    })
}

/// It copies no long text.
fn into_value(mut conflict: Conflict) -> Value {
    let sides = Vec::from_iter(conflict.sides.iter_mut().map(|it| [take(&mut it.had), take(&mut it.text)]));
    let text = take(&mut conflict.text);
    let mut value = serde_json::to_value(conflict).expect("a conflict is plain data");
    value["text"] = text.into();
    for (at, [had, text]) in sides.into_iter().enumerate() {
        value["sides"][at]["had"] = had.into();
        value["sides"][at]["text"] = text.into();
    }
    value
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
    let old = app.engine.inspect(move |node| Ok(Conflicts(&mut node.peer).passage(id)?)).await?;
    Ok(Json(off_the_thread(move || rewordings(&old, text.as_ref().unwrap_or(&old))).await))
}

async fn off_the_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Undo a settlement that this peer has made since it started. The passage reads as before, and is a conflict again
#[utoipa::path(post, path = "/v1/conflicts/{id}/reopen", params(Identified), responses((status = OK, body = Settled)))]
pub(super) async fn reopen(State(app): State<App>, Path(Identified { id }): Path<Identified>) -> Answer<Settled> {
    app.engine.request(Request::Reopen { conflict: parse(&id)? }).await.map(|_| Json(Settled { id }))
}

pub fn parse(id: &str) -> Result<ConflictId, Rejection> {
    u64::from_str_radix(id, 16).map(ConflictId).or(Err(Rejection::NoSuchConflict))
}
