//! Stopping the peer by a request, since Windows has no signal for a process without a console.

use super::App;
use axum::{Json, extract::State};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub(super) struct Stopping {}

/// Stop the peer cleanly. The answer comes first
#[utoipa::path(post, path = "/v1/stop", responses((status = OK, body = Stopping)))]
pub(super) async fn stop(State(app): State<App>) -> Json<Stopping> {
    app.guard.stop.notify_one();
    Json(Stopping {})
}
