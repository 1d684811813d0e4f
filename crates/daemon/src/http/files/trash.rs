//! The attachments' part of the trash.

use super::{AtPath, File, describe, described, parse_hash};
use crate::http::emptying::Viewing;
use crate::http::history::time_in_words;
use crate::http::names::live_names;
use crate::http::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_attachments::catalog::{self, Catalog, Changes, Refusal};
use driftline_protocol::naming::composed;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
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
    /// When that reached this peer, in RFC 3339, if it can tell. A restore to that time undoes it.
    pub arrived: Option<String>,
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
#[utoipa::path(get, path = "/v1/file-trash", params(Viewing), responses((status = OK, body = FileTrash)))]
pub(in crate::http) async fn file_trash(
    State(app): State<App>,
    axum::Extension(caller): axum::Extension<crate::http::roles::Caller>,
    Query(Viewing { viewer }): Query<Viewing>,
) -> Answer<FileTrash> {
    let look = app.attachments.look(|state, standing| {
        let all = state.keeper.catalog().trash_in_order().into_iter().map(|(id, file)| (id, file.entry()));
        let files =
            Vec::from_iter(all.filter(|(_, it)| standing.chosen.has_name(&it.path)).map(|(id, entry)| TrashedFile {
                id: format!("{id:016x}"),
                path: entry.path.clone(),
                size: entry.contents.file.size(),
                hash: entry.contents.file.hash().to_string(),
                here: state.keeper.store().is_whole(entry.contents.file),
                by: described::name_of(state, entry),
                at: entry.stamp.at,
                arrived: state.arrivals.deleted_at(entry.id).map(time_in_words),
                replaced: entry.state == catalog::State::Replaced,
            }));
        Ok(files)
    });
    let files = look.await?;
    if caller.person.is_none() {
        app.shown_trash.note_files(viewer.unwrap_or_default(), &files).await;
    }
    Ok(Json(FileTrash { files }))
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
    let documents = live_names(&app).await?;
    let restore = move |changes: &mut Changes, _: &Catalog| match to {
        Some(to) => Ok(changes.restore(it.number()?, Some(&to))?),
        None => Ok(changes.restore_among(it.number()?, |path| documents.contains(path))?),
    };
    let path = app.attachments.change(false, restore).await?;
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
    documents: &HashSet<String>,
) -> Result<usize, Refusal> {
    let (prefix, mut paths) = (composed(folder), HashSet::new());
    for (id, file) in catalog.trash_in_order() {
        let catalog::Entry { state, path, .. } = file.entry();
        if *state == catalog::State::Trashed && path.starts_with(&*prefix) && paths.insert(path) {
            changes.restore_among(id, |path| documents.contains(path))?;
        }
    }
    Ok(paths.len())
}
