//! Giving up a document that nobody can supply. A new one takes its name, with what could be read.

use super::documents::Named;
use super::operate::{Agreed, Wait, ask, catch_up, submit};
use super::{Answer, App};
use axum::extract::{Path, Query, State};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Registry;
use driftline_protocol::api::{Reply, Request};
use driftline_protocol::ledger::Motion;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Keep {
    /// Whether the document begins anew with the text that could be read here.
    #[serde(default)]
    keep: bool,
}

/// Begin a damaged document anew on every peer. Each gets the text that it had as a loss
#[utoipa::path(
    post, path = "/v1/docs/{name}/give-up", params(Named, Wait, Keep), responses((status = OK, body = Agreed))
)]
pub(super) async fn give_up(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(wait): Query<Wait>,
    Query(Keep { keep }): Query<Keep>,
) -> Answer<Agreed> {
    require_damage(&app, name.clone()).await?;
    // So that a give-up which finds no council leaves no second document behind.
    catch_up(&app, wait).await?;
    require_damage(&app, name.clone()).await?;
    match app.engine.request(Request::BeginAnew { doc: name, keep }).await? {
        Reply::Begun(closing) => {
            let outlook = "as the new text is still on its way; it stands beside the old one until you ask again";
            ask(&app, wait, await_delivery(&app, &closing), outlook).await?;
            submit(&app, wait, *closing).await
        }
        other => unreachable!("a give-up was answered with {other:?}"),
    }
}

/// A motion overtakes text. If the link then failed, the fleet would have closed the document, and have no successor.
async fn await_delivery(app: &App, closing: &Motion) -> Result<(), Problem> {
    let Motion::Close { successor, .. } = closing else { return Ok(()) };
    loop {
        let successor = successor.clone();
        if !app.engine.inspect(move |node| Ok(Registry::of(&mut node.peer).is_unsent(&successor))).await? {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn require_damage(app: &App, doc: Arc<str>) -> Result<(), Problem> {
    let is_damaged = app.engine.inspect(move |node| Ok(Registry::of(&mut node.peer).is_damaged(&doc))).await?;
    is_damaged.then_some(()).ok_or_else(|| Code::Denied.because("that document is not damaged on this peer"))
}
