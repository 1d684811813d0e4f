//! Serves the guided page, and the API by which it works the links. It is guarded as a peer's is.

use super::fleet::{Fleet, SiteView, Verb};
use crate::http::{Guard, admit, page};
use axum::extract::{Path, State};
use axum::http::{Method, Uri};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use driftline_node::Settings;
use driftline_node::problem::Problem;
use serde::Serialize;
use std::sync::Arc;

#[derive(Serialize)]
struct View {
    clock_scale: f64,
    sites: Vec<SiteView>,
}

pub fn router(fleet: Arc<Fleet>, token: &str) -> anyhow::Result<Router> {
    let guard = Guard::new(token.into(), &Settings::default())?.calling_peers()?;
    Ok(Router::new()
        .route("/", get(|| page::serve(Method::GET, Uri::from_static("/demo.html"))))
        .route("/v1/demo", get(view))
        .route("/v1/demo/sites/{site}/{verb}", post(act))
        .fallback(page::serve)
        .layer(middleware::from_fn_with_state(Arc::new(guard), admit))
        .with_state(fleet))
}

async fn view(State(fleet): State<Arc<Fleet>>) -> Json<View> {
    Json(View { clock_scale: fleet.clock_scale, sites: fleet.view().await })
}

async fn act(State(fleet): State<Arc<Fleet>>, Path((site, verb)): Path<(String, Verb)>) -> Result<Json<View>, Problem> {
    fleet.act(&site, verb).await?;
    Ok(view(State(fleet)).await)
}
