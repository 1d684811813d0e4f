//! Attachments: listing, fetching and renaming them. `bytes` moves their contents, and `trash` has the trash.

pub(super) mod bytes;
mod described;
pub(super) mod links;
pub(super) mod relinking;
pub(super) mod restore;
pub(super) mod safety;
pub(super) mod trash;

pub use bytes::Stored;
pub use described::{File, FileHold, FileReach, FileState, FileSummary, Files, Part};
pub use links::BrokenLink;
pub use trash::{FileTrash, RestoreFile, TrashedFile};

use super::{Answer, App, Body, LONGEST_WAIT};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_attachments::catalog::{self, Catalog, Entry, Refusal};
use driftline_attachments::{Blob, MAX_BYTES, driver};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Rejection;
use driftline_protocol::naming::composed;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::{IntoParams, ToSchema};

const BETWEEN_LOOKS: Duration = Duration::from_millis(400);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct AtPath {
    /// The attachment's path, percent-encoded.
    path: String,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Which {
    Preview,
    Original,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Meaning {
    /// Its preview or its original, and not the file itself.
    #[param(inline)]
    part: Option<Which>,
    /// The file's hash. One that has since been replaced is found in the trash.
    hash: Option<String>,
}

fn last_part(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

fn parse_hash(hash: Option<&str>) -> Result<Option<blake3::Hash>, Problem> {
    hash.map(str::parse).transpose().map_err(|_| Code::Malformed.because("a hash is 64 hexadecimal digits"))
}

/// Says where a file has gone, so that a link to it is not merely broken.
fn why_missing(state: &driver::State, standing: &driver::Standing, path: &str) -> Problem {
    let catalog = state.keeper.catalog();
    let trashed = catalog.trash().values().map(catalog::File::entry).chain(catalog.emptied());
    let last = trashed.filter(|it| it.path == path).max_by_key(|it| (it.state != catalog::State::Emptied, it.stamp.at));
    match last.map(|it| (it.state, described::name_of(state, it))) {
        Some((catalog::State::Emptied, by)) => {
            Code::NoSuchFile.because(format!("{by} has emptied the trash of {path}"))
        }
        Some((_, by)) => Code::NoSuchFile.because(format!("{by} has put {path} in the trash")),
        None if !standing.chosen.has_name(path) => Rejection::NotHeld.into(),
        None if !standing.is_complete => {
            Code::Joining.because(format!("{path} is not listed so far, and more is arriving"))
        }
        None => Refusal::NoSuchFile(path.into()).into(),
    }
}

fn find<'a>(catalog: &'a Catalog, path: &str, hash: Option<blake3::Hash>) -> Option<&'a Entry> {
    let fits = |entry: &&Entry| hash.is_none_or(|hash| entry.contents.file.hash() == hash);
    let mut trashed = catalog.trash().values().map(catalog::File::entry).filter(|it| hash.is_some() && it.path == path);
    catalog.live().get(path).map(catalog::File::entry).filter(fits).or_else(|| trashed.find(fits))
}

/// The blob that a request means, and whether it is here.
async fn blob_of(app: &App, path: &str, Meaning { part, hash }: &Meaning) -> Result<(Blob, bool), Problem> {
    let (path, part, hash) = (composed(path).into_owned(), *part, parse_hash(hash.as_deref())?);
    let look = app.attachments.look(move |state, standing| {
        let entry = find(state.keeper.catalog(), &path, hash).ok_or_else(|| why_missing(state, standing, &path))?;
        let blob = match part {
            None => Ok(entry.contents.file),
            Some(Which::Preview) => entry.contents.preview.ok_or("it has no preview"),
            Some(Which::Original) => entry.contents.original.ok_or("it has no original"),
        };
        blob.map(|blob| (blob, state.keeper.store().is_whole(blob))).map_err(|why| Code::NoSuchFile.because(why))
    });
    look.await
}

async fn describe(app: &App, path: &str) -> Answer<File> {
    let path = composed(path).into_owned();
    let look = app.attachments.look(move |state, standing| {
        let file = state.keeper.catalog().live().get(&path).ok_or_else(|| why_missing(state, standing, &path))?;
        Ok(Json(File::of(state, &path, file)))
    });
    look.await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    /// Only those that lie under this folder.
    folder: Option<String>,
    /// A `version` that the list had. The answer then waits until that differs, for 25 seconds at most.
    after: Option<String>,
}

/// List the attachments, by path
#[utoipa::path(get, path = "/v1/files", params(Listing), responses((status = OK, body = Files)))]
pub(super) async fn list_files(
    State(app): State<App>,
    Query(Listing { folder, after }): Query<Listing>,
) -> Answer<Files> {
    let folder = composed(folder.as_deref().unwrap_or_default().trim_end_matches('/')).into_owned();
    let prefix = if folder.is_empty() { folder } else { folder + "/" };
    let (mut stirred, deadline) = (app.attachments.follow(), Instant::now() + LONGEST_WAIT);
    loop {
        if after.is_some() {
            sleep(BETWEEN_LOOKS).await;
        }
        stirred.mark_unchanged();
        let prefix = prefix.clone();
        let look = app.attachments.look(move |state, standing| {
            let all = state.keeper.catalog().live().iter();
            let chosen = all.filter(|(path, _)| path.starts_with(&prefix) && standing.chosen.has_name(path));
            let (files, complete) =
                (Vec::from_iter(chosen.map(|(path, it)| File::of(state, path, it))), standing.is_complete);
            let version = blake3::hash(&serde_json::to_vec(&(&files, complete)).expect("it is plain data"));
            Ok(Files { version: version.to_hex()[..16].into(), files, complete, max_size: MAX_BYTES })
        });
        let files = look.await?;
        if after.as_ref() != Some(&files.version) || timeout_at(deadline, stirred.changed()).await.is_err() {
            return Ok(Json(files));
        }
    }
}

/// Ask for an attachment, ahead of the others and over any link. Answers at once
#[utoipa::path(post, path = "/v1/files/{path}/fetch", params(AtPath, Meaning), responses((status = OK, body = File)))]
pub(super) async fn fetch_file(
    State(app): State<App>,
    Path(at): Path<AtPath>,
    Query(it): Query<Meaning>,
) -> Answer<File> {
    app.attachments.request(blob_of(&app, &at.path, &it).await?.0, true).await?;
    describe(&app, &at.path).await
}

/// Withdraw that. What has come is kept
#[utoipa::path(delete, path = "/v1/files/{path}/fetch", params(AtPath, Meaning), responses((status = OK, body = File)))]
pub(super) async fn stop_fetching(
    State(app): State<App>,
    Path(at): Path<AtPath>,
    Query(it): Query<Meaning>,
) -> Answer<File> {
    app.attachments.request(blob_of(&app, &at.path, &it).await?.0, false).await?;
    describe(&app, &at.path).await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RenameFile {
    pub to: String,
    /// It fails unless the file still has this hash.
    #[schema(nullable = false)]
    pub hash: Option<String>,
}

/// Rename an attachment, or move it to another folder. Links to it are not rewritten
#[utoipa::path(
    post, path = "/v1/files/{path}/rename", params(AtPath), request_body = RenameFile, responses((status = OK, body = File))
)]
pub(super) async fn rename_file(
    State(app): State<App>,
    Path(at): Path<AtPath>,
    Body(it): Body<RenameFile>,
) -> Answer<File> {
    let hash = parse_hash(it.hash.as_deref())?;
    app.attachments.require_writable(&it.to).await?;
    let to = app.attachments.change(false, move |changes, _| Ok(changes.rename(&at.path, hash, &it.to)?)).await?;
    describe(&app, &to).await
}

/// Fails if an attachment has this path, unless a document has it too, as when the two were made apart.
pub(super) async fn require_no_file(app: &App, name: &str) -> Result<(), Problem> {
    let name = composed(name).into_owned();
    if !app.attachments.glance(|state| state.keeper.catalog().live().contains_key(&name)).await {
        return Ok(());
    }
    let check = app.engine.glance(move |node| match node.peer.known(&name) {
        Some(doc) if !doc.is_trashed => Ok(()),
        _ => Err(Code::NameTaken.because(format!("there is an attachment called {name}"))),
    });
    check.await
}
