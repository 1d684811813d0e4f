//! Renaming and moving documents, the trash, and the collisions between those.

use super::documents::Named;
use super::emptying::Viewing;
use super::history::{in_history, time_in_words};
use super::{Answer, App, Body, files};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_node::problem::{Code, Problem};
use driftline_node::schema;
use driftline_protocol::api::{self, Collided, Filing, Known, Reply, Request};
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::composed;
use driftline_protocol::{Registry, with_suffix};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

/// The trash is listed even if the history is stuck.
const PATIENCE_WITH_HISTORY: Duration = Duration::from_secs(5);
/// The peer saves nothing else while it refiles them.
pub const MOST_AT_ONCE: usize = 2000;

/// A document that a request was about.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Filed {
    /// What it is called now, or was when it went to the trash.
    pub name: String,
    pub identity: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Refiled {
    /// For a retry, only those that nobody has moved again.
    pub docs: Vec<Filed>,
    /// How many attachments went with a folder, if any did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub files: Option<usize>,
    /// For an emptying: the names of those that stay, since the caller's last list did not have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unseen: Vec<String>,
}

pub(super) fn name_and_identity(Known { identity, name, is_trashed }: Known) -> (Option<String>, String) {
    ((!is_trashed).then(|| name.to_string()), identity.to_string())
}

impl From<Known> for Filed {
    fn from(it: Known) -> Filed {
        Filed { name: it.name.to_string(), identity: it.identity.to_string() }
    }
}

pub(super) async fn file(app: &App, request: Request) -> Result<Vec<Filed>, Problem> {
    match app.engine.request(request).await? {
        Reply::Filed(docs) => Ok(docs.into_iter().map(Filed::from).collect()),
        other => unreachable!("a change of names was answered with {other:?}"),
    }
}

async fn refile(app: &App, id: Option<String>, filing: Filing) -> Answer<Refiled> {
    let restores = matches!(filing, Filing::Restore { .. } | Filing::RestoreEach { .. });
    let mut docs = file(app, Request::File { id, filing }).await?;
    if restores {
        step_aside(app, &mut docs).await?;
    }
    Ok(Json(Refiled { docs, files: None, unseen: Vec::new() }))
}

/// The names of the documents that are not in the trash.
pub(super) async fn live_names(app: &App) -> Result<HashSet<String>, Problem> {
    Ok(app.engine.inspect(|node| Ok(node.peer.names()?)).await?.iter().map(|it| composed(it).into()).collect())
}

/// Gives a number to each of these restored documents whose name an attachment has taken meanwhile.
pub(super) async fn step_aside(app: &App, docs: &mut [Filed]) -> Result<(), Problem> {
    let is_a_file = |name: &str| {
        let name = composed(name).into_owned();
        app.attachments.glance(move |state| state.keeper.catalog().live().contains_key(&name))
    };
    for doc in docs {
        if is_a_file(&doc.name).await {
            let names = live_names(app).await?;
            let free = |it: &driftline_attachments::driver::State| {
                with_suffix(&doc.name, |name| !names.contains(name) && !it.keeper.catalog().live().contains_key(name))
            };
            let filing = Filing::Rename { doc: doc.identity.as_str().into(), to: app.attachments.glance(free).await };
            *doc = file(app, Request::File { id: None, filing }).await?.remove(0);
        }
    }
    Ok(())
}

fn with_files((docs, files): (Vec<Known>, usize)) -> Json<Refiled> {
    Json(Refiled {
        docs: docs.into_iter().map(Filed::from).collect(),
        files: (files > 0).then_some(files),
        unseen: Vec::new(),
    })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Rename {
    /// A retry with the same id within 24 hours takes effect once.
    pub id: Option<String>,
    pub to: String,
}

/// Rename a document, or move it to another folder. Answers once that is on disk
#[utoipa::path(
    post, path = "/v1/docs/{name}/rename", params(Named), request_body = Rename, responses((status = OK, body = Refiled))
)]
pub(super) async fn rename(
    State(app): State<App>,
    Path(named): Path<Named>,
    Body(it): Body<Rename>,
) -> Answer<Refiled> {
    files::require_no_file(&app, &it.to).await?;
    refile(&app, it.id, Filing::Rename { doc: named.name, to: it.to }).await
}

/// Move a document to the trash. Answers once that is on disk
#[utoipa::path(delete, path = "/v1/docs/{name}", params(Named), responses((status = OK, body = Refiled)))]
pub(super) async fn discard(State(app): State<App>, Path(named): Path<Named>) -> Answer<Refiled> {
    refile(&app, None, Filing::Trash { doc: named.name }).await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RefileMany {
    /// Their identities.
    pub docs: Vec<String>,
    /// Takes them out of the trash instead. No two of them may have had one name.
    #[serde(default)]
    pub restore: bool,
}

/// Move many documents to the trash or out of it, as one change
#[utoipa::path(post, path = "/v1/trash", request_body = RefileMany, responses((status = OK, body = Refiled)))]
pub(super) async fn refile_many(State(app): State<App>, Body(it): Body<RefileMany>) -> Answer<Refiled> {
    if it.docs.len() > MOST_AT_ONCE {
        return Err(Code::TooLarge.because(format!("at most {MOST_AT_ONCE} documents go at once")));
    }
    let docs = it.docs.into_iter().map(Into::into).collect();
    refile(&app, None, if it.restore { Filing::RestoreEach { docs } } else { Filing::TrashEach { docs } }).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct InFolder {
    /// The folder's name, percent-encoded.
    folder: String,
}

/// Rename or move a folder, with all that is in it
#[utoipa::path(
    post, path = "/v1/folders/{folder}/rename", params(InFolder), request_body = Rename,
    responses((status = OK, body = Refiled))
)]
pub(super) async fn rename_folder(
    State(app): State<App>,
    Path(InFolder { folder }): Path<InFolder>,
    Body(Rename { id, to }): Body<Rename>,
) -> Answer<Refiled> {
    let (filing, from) = (Filing::MoveFolder { folder: folder.clone(), to: to.clone() }, folder.clone());
    let filed =
        app.attachments.file_folder(id, filing, folder, move |changes, _| changes.refile_folder(&from, Some(&to)));
    filed.await.map(with_files)
}

/// Move all that is in a folder to the trash
#[utoipa::path(delete, path = "/v1/folders/{folder}", params(InFolder), responses((status = OK, body = Refiled)))]
pub(super) async fn discard_folder(
    State(app): State<App>,
    Path(InFolder { folder }): Path<InFolder>,
) -> Answer<Refiled> {
    let (filing, from) = (Filing::TrashFolder { folder: folder.clone() }, folder.clone());
    let filed = app.attachments.file_folder(None, filing, folder, move |changes, _| changes.refile_folder(&from, None));
    filed.await.map(with_files)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Trashed {
    pub name: String,
    /// Tells it from another that had the same name, and reads it while it is in the trash.
    pub identity: String,
    /// The peer that put it there.
    pub by: String,
    /// When, on that peer's clock.
    pub at: u64,
    /// When that reached this peer, in RFC 3339, if its history can tell. A restore to that time undoes it.
    pub arrived: Option<String>,
    /// It has an edit that that peer had not seen, and stays until someone decides.
    pub edited: bool,
    /// Changes with every edit. Give it as `seen` to delete an edited document. None if the document is damaged.
    pub contents: Option<String>,
}

/// List the trash, the last to be put there first
#[utoipa::path(get, path = "/v1/trash", params(Viewing), responses((status = OK, body = [Trashed])))]
pub(super) async fn trash(
    State(app): State<App>,
    axum::Extension(caller): axum::Extension<super::roles::Caller>,
    Query(Viewing { viewer }): Query<Viewing>,
) -> Answer<Vec<Trashed>> {
    let trash = app.engine.inspect(|node| {
        node.peer.may_list()?;
        let all = Registry::of(&mut node.peer).trash();
        let arrivals = node.chronicle.trashed_at(all.iter().map(|it| in_history(&it.doc)).collect());
        let all = all.into_iter().map(|api::Trashed { doc, by, at, is_edited, contents }| Trashed {
            name: doc.name.to_string(),
            identity: doc.identity.to_string(),
            by: node.name_of(by),
            at: at.unix_seconds,
            arrived: None,
            edited: is_edited,
            contents: contents.map(|it| format!("{it:016x}")),
        });
        Ok((Vec::from_iter(all), arrivals))
    });
    let (mut all, arrivals) = trash.await?;
    if let Ok(Ok(arrivals)) = tokio::time::timeout(PATIENCE_WITH_HISTORY, arrivals.get()).await {
        all.iter_mut().zip(arrivals).for_each(|(it, at_ms)| it.arrived = at_ms.map(time_in_words));
    }
    // Only the owner can empty the trash, so what a person has seen there does not count.
    if caller.person.is_none() {
        app.shown_trash.note_docs(viewer.unwrap_or_default(), &all).await;
    }
    Ok(Json(all))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TakeBack {
    /// A retry with the same id within 24 hours takes effect once.
    pub id: Option<String>,
}

/// Take a document out of the trash, or a folder if the name ends with a slash
#[utoipa::path(
    post, path = "/v1/trash/{name}/restore", params(Named), request_body = TakeBack,
    responses((status = OK, body = Refiled))
)]
pub(super) async fn take_back(
    State(app): State<App>,
    Path(named): Path<Named>,
    Body(TakeBack { id }): Body<TakeBack>,
) -> Answer<Refiled> {
    let filing = Filing::Restore { doc: named.name.clone() };
    if !named.name.ends_with('/') {
        return refile(&app, id, filing).await;
    }
    let documents = live_names(&app).await?;
    let filed = app.attachments.file_folder(id, filing, named.name.to_string(), move |changes, catalog| {
        files::trash::restore_folder(changes, catalog, &named.name, &documents)
    });
    let mut refiled = with_files(filed.await?);
    step_aside(&app, &mut refiled.docs).await.map(|()| refiled)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Collision {
    pub name: String,
    pub identity: String,
    #[schema(schema_with = schema::one_of::<Collided>)]
    pub kind: Collided,
    /// The other names that it was given.
    pub others: Vec<String>,
    /// Who did what, in words.
    pub detail: String,
}

impl Collision {
    fn of(
        api::Collision { doc, what, wanted, deeds }: api::Collision,
        name_of: impl Fn(PeerId) -> String,
    ) -> Collision {
        let done = deeds.iter().map(|deed| match &deed.name {
            Some(name) => format!("{} called it {name}", name_of(deed.by)),
            None => format!("{} deleted it", name_of(deed.by)),
        });
        let done = Vec::from_iter(done).join(", and ");
        let detail = match what {
            Collided::RenamedTwice => format!("While they were apart, {done}."),
            Collided::TrashedAndKept if deeds.iter().any(|deed| deed.is_for_good) => format!(
                "While they were apart, {done}. It is listed again, but the trash was emptied, so its text may be gone."
            ),
            Collided::TrashedAndKept => format!("While they were apart, {done}. It has been kept."),
            Collided::SameName => format!("Another document is called {wanted} too, so this one has a number."),
            Collided::EditedInTrash => format!("It is in the trash, with edits that had not been seen when {done}."),
        };
        let others = deeds.iter().filter_map(|deed| deed.name.as_deref()).filter(|&name| *name != *wanted);
        let (name, identity) = (doc.name.to_string(), doc.identity.to_string());
        Collision { name, identity, kind: what, others: others.map(String::from).collect(), detail }
    }
}

/// Renames and deletions that have crossed. Renaming the document, even to its own name, settles one
#[utoipa::path(get, path = "/v1/collisions", responses((status = OK, body = [Collision])))]
pub(super) async fn collisions(State(app): State<App>) -> Answer<Vec<Collision>> {
    let collisions = app.engine.inspect(|node| {
        Ok(Registry::of(&mut node.peer)
            .collisions()
            .into_iter()
            .map(|it| Collision::of(it, |peer| node.name_of(peer)))
            .collect())
    });
    collisions.await.map(Json)
}
