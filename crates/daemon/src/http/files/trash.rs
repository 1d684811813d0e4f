//! The attachments' part of the trash.

use super::{AtPath, File, describe, described, parse_hash};
use crate::http::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_attachments::catalog::{self, Catalog, Changes, Refusal};
use driftline_node::problem::Problem;
use driftline_protocol::naming::composed;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrashedFile {
    /// The same on every peer.
    pub id: String,
    pub path: String,
    pub size: u64,
    pub hash: String,
    pub here: bool,
    /// The peer that put it there.
    pub by: String,
    /// When, on that peer's clock.
    pub at: u64,
    /// It went there because another file took its path.
    pub replaced: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FileTrash {
    pub files: Vec<TrashedFile>,
}

#[derive(Serialize, ToSchema)]
pub(in crate::http) struct FileGone {}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::http) struct Expecting {
    /// It fails unless the file still has this hash.
    hash: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(in crate::http) struct InTrash {
    /// As the trash lists it.
    id: String,
}

impl InTrash {
    fn number(&self) -> Result<u64, Refusal> {
        u64::from_str_radix(&self.id, 16).map_err(|_| Refusal::NotInTrash)
    }
}

/// Move an attachment to the trash
#[utoipa::path(delete, path = "/v1/files/{path}", params(AtPath, Expecting), responses((status = OK, body = FileGone)))]
pub(in crate::http) async fn discard_file(
    State(app): State<App>,
    Path(AtPath { path }): Path<AtPath>,
    Query(it): Query<Expecting>,
) -> Answer<FileGone> {
    let hash = parse_hash(it.hash.as_deref())?;
    app.attachments.change(false, move |changes, _| Ok(changes.trash(&path, hash)?)).await.map(|()| Json(FileGone {}))
}

/// List the attachments in the trash, the last to be put there first
#[utoipa::path(get, path = "/v1/file-trash", responses((status = OK, body = FileTrash)))]
pub(in crate::http) async fn file_trash(State(app): State<App>) -> Answer<FileTrash> {
    let look = app.attachments.look(|state, standing| {
        let all = state.keeper.catalog().trash().iter().map(|(id, file)| (id, file.entry()));
        let mut files =
            Vec::from_iter(all.filter(|(_, it)| standing.chosen.has_name(&it.path)).map(|(id, entry)| TrashedFile {
                id: format!("{id:016x}"),
                path: entry.path.clone(),
                size: entry.contents.file.size(),
                hash: entry.contents.file.hash().to_string(),
                here: state.keeper.store().is_whole(entry.contents.file),
                by: described::name_of(state, entry),
                at: entry.stamp.at,
                replaced: entry.state == catalog::State::Replaced,
            }));
        files.sort_by_key(|it| (Reverse(it.at), it.replaced));
        Ok(Json(FileTrash { files }))
    });
    look.await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreFile {
    /// By default its old path, or if that is taken a free one beside it.
    #[schema(nullable = false)]
    pub to: Option<String>,
}

/// Take an attachment out of the trash
#[utoipa::path(
    post, path = "/v1/file-trash/{id}/restore", params(InTrash), request_body = RestoreFile, responses((status = OK, body = File))
)]
pub(in crate::http) async fn restore_file(
    State(app): State<App>,
    Path(it): Path<InTrash>,
    Body(RestoreFile { to }): Body<RestoreFile>,
) -> Answer<File> {
    if let Some(to) = &to {
        app.attachments.require_writable(to).await?;
    }
    let path =
        app.attachments.change(false, move |changes, _| Ok(changes.restore(it.number()?, to.as_deref())?)).await?;
    describe(&app, &path).await
}

/// Delete an attachment in the trash for good, on every peer; operators only
#[utoipa::path(delete, path = "/v1/file-trash/{id}", params(InTrash), responses((status = OK, body = FileGone)))]
pub(in crate::http) async fn empty_file(State(app): State<App>, Path(it): Path<InTrash>) -> Answer<FileGone> {
    app.attachments.change(true, move |changes, _| Ok(changes.empty(it.number()?)?)).await.map(|()| Json(FileGone {}))
}

/// Has the attachments that were deleted under a folder come back with its documents: the last of each path.
pub(in crate::http) fn restore_folder(
    changes: &mut Changes,
    catalog: &Catalog,
    folder: &str,
) -> Result<usize, Refusal> {
    let prefix = composed(folder);
    let last = last_deleted(catalog, |it| it.path.starts_with(&*prefix));
    last.values().try_for_each(|&id| changes.restore(id, None).map(drop))?;
    Ok(last.len())
}

/// For each path, the last of the deleted files that pass the `test`.
fn last_deleted(catalog: &Catalog, test: impl Fn(&catalog::Entry) -> bool) -> BTreeMap<String, u64> {
    let mut all = Vec::from_iter(catalog.trash().iter().map(|(&id, file)| (id, file.entry())));
    all.retain(|(_, it)| it.state == catalog::State::Trashed && test(it));
    all.sort_by_key(|(_, it)| it.stamp.at);
    all.into_iter().map(|(id, it)| (it.path.clone(), id)).collect()
}

/// The paths of the attachments deleted since then, by their deleters' clocks. With `apply` they are restored.
pub(in crate::http) async fn restore_since(app: &App, unix_seconds: u64, apply: bool) -> Result<Vec<String>, Problem> {
    let deleted = app.attachments.look(move |state, standing| {
        let catalog = state.keeper.catalog();
        let is_free = |path: &str| standing.chosen.has_name(path) && !catalog.live().contains_key(path);
        Ok(last_deleted(catalog, |it| it.stamp.at >= unix_seconds && is_free(&it.path)))
    });
    let (paths, ids): (Vec<_>, Vec<_>) = deleted.await?.into_iter().unzip();
    if apply && !ids.is_empty() {
        let restore = move |changes: &mut Changes, _: &Catalog| {
            Ok(ids.iter().try_for_each(|&id| changes.restore(id, None).map(drop))?)
        };
        app.attachments.change(false, restore).await?;
    }
    Ok(paths)
}
