//! Following which documents have changed, at a cost that depends on the change and not on the list.

use super::{Answer, App};
use axum::Json;
use axum::extract::{Query, State};
use driftline_node::ids::RevisionTag;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::{ListCursor, Listed};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DocVersion {
    pub name: String,
    pub identity: String,
    pub version: RevisionTag,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DocVersions {
    /// For the next request's `after`.
    pub cursor: String,
    /// Whether these are all the documents. Otherwise none has come, gone or been renamed, and these have new versions.
    pub all: bool,
    /// By name.
    pub documents: Vec<DocVersion>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Since {
    /// The `cursor` of an earlier answer.
    after: Option<String>,
    /// Whether to wait until something has changed since then, for 25 seconds at most.
    #[serde(default)]
    wait: bool,
}

fn parse(cursor: &str) -> Result<ListCursor, Problem> {
    let both =
        u128::from_str_radix(cursor, 16).map_err(|_| Code::Malformed.because("not a cursor that a peer gave"))?;
    Ok(ListCursor { names: (both >> 64) as u64, revisions: both as u64 })
}

/// List the documents' versions, or those that have changed
#[utoipa::path(get, path = "/v1/doc-versions", params(Since), responses((status = OK, body = DocVersions)))]
pub(super) async fn doc_versions(State(app): State<App>, Query(since): Query<Since>) -> Answer<DocVersions> {
    let after = since.after.as_deref().map(parse).transpose()?;
    if let Some(after) = after.filter(|_| since.wait) {
        let mut cursors = app.engine.follow_the_list().await?;
        let _or_nothing_has_changed =
            tokio::time::timeout(super::LONGEST_WAIT, cursors.wait_for(|&it| it != after)).await;
    }
    let look = app.engine.inspect(move |node| {
        let revised = after.map_or(Ok(None), |after| Listed::revised_since(&node.peer, after))?;
        let all = revised.is_none();
        Ok((ListCursor::of(&node.peer), all, revised.map_or_else(|| Listed::all(&node.peer), Ok)?))
    });
    let (ListCursor { names, revisions }, all, mut listed) = look.await?;
    listed.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    let version =
        |it: Listed| DocVersion { name: it.name.to_string(), identity: it.identity, version: RevisionTag(it.revision) };
    let documents = listed.into_iter().map(version).collect();
    Ok(Json(DocVersions { cursor: format!("{names:016x}{revisions:016x}"), all, documents }))
}
