//! Bringing home the edits of a fork's abandoned side.

use super::{Answer, App, Body};
use axum::Json;
use axum::extract::State;
use data_encoding::BASE64;
use driftline_node::problem::Code;
use driftline_protocol::api::{AbandonedCopy, Brought, Reply, Request};
use driftline_protocol::known_as;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Abandoned {
    /// One document, as `driftline bring-home` has read it from a stopped peer's folder. Its form may change.
    copy: String,
}

impl From<&AbandonedCopy> for Abandoned {
    fn from(copy: &AbandonedCopy) -> Abandoned {
        Abandoned { copy: BASE64.encode(&postcard::to_allocvec(copy).expect("a vector takes any copy")) }
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BroughtHome {
    /// What the document is called on this side.
    pub name: String,
    pub trashed: bool,
    /// That side's rename, trashing or return from the trash has just been made here.
    pub refiled: bool,
    /// From left to right.
    pub edits: Vec<BroughtEdit>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BroughtEdit {
    pub inserted: String,
    pub deleted: String,
    /// The text that it followed is deleted on this side.
    pub moved: bool,
    /// It was not made, since it may undo work on this side.
    pub held_back: bool,
}

/// Make anew the edits to one document that only a fork's abandoned side has
#[utoipa::path(post, path = "/v1/bring-home", request_body = Abandoned, responses((status = OK, body = BroughtHome)))]
pub(super) async fn bring_home(State(app): State<App>, Body(it): Body<Abandoned>) -> Answer<BroughtHome> {
    let copy = BASE64.decode(it.copy.as_bytes()).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    let copy: Arc<AbandonedCopy> = Arc::new(copy.ok_or_else(|| Code::Malformed.because("`copy` cannot be read"))?);
    let lent = copy.clone();
    let look = app.engine.inspect(move |node| Ok((lent.obstacle(node.ledger()?), known_as(&node.peer, &lent))));
    let (obstacle, before) = look.await?;
    if let Some(why) = obstacle {
        return Err(Code::Denied.because(why));
    }
    match app.engine.request(Request::BringHome(Arc::unwrap_or_clone(copy).into())).await? {
        Reply::BroughtHome(doc, edits) => {
            let edit = |Brought { inserted, deleted, is_moved, is_held_back }| BroughtEdit {
                inserted,
                deleted,
                moved: is_moved,
                held_back: is_held_back,
            };
            let edits = edits.into_iter().map(edit).collect();
            let refiled = before.is_some_and(|it| (&it.name, it.is_trashed) != (&doc.name, doc.is_trashed));
            Ok(Json(BroughtHome { name: doc.name.to_string(), trashed: doc.is_trashed, refiled, edits }))
        }
        other => unreachable!("a copy was answered with {other:?}"),
    }
}
