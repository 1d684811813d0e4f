//! A document's earlier versions, and what has changed between two of them.

use super::documents::Named;
use super::roles::Caller;
use super::{Answer, App};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use driftline_node::chronicle::{Kind, Past, Point, VersionId, no_such_version};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Recent;
use driftline_protocol::api::{Known, Request};
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::Standing;
use driftline_protocol::naming::unpinned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

/// Stands for an author of whom nothing is known.
pub const UNKNOWN: &str = "unknown";

/// Runs `read` on the document's history, away from the peer's own thread. See [`Recent::of`] for `for_patches`.
pub(super) async fn with_past<T: Send + 'static>(
    app: &App,
    doc: Arc<str>,
    for_patches: bool,
    read: impl FnOnce(&mut Past) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let asked = app.engine.inspect(move |node| Ok(node.chronicle.read(Recent::of(&mut node.peer, &doc, for_patches)?)));
    let mut past = asked.await?.get().await?;
    let done = tokio::task::spawn_blocking(move || read(&mut past)).await;
    done.map_err(|_| Code::Busy.because("the history could not be read"))?
}

/// The laptops that were stolen.
pub(super) async fn revoked(app: &App) -> Result<Arc<[PeerId]>, Problem> {
    let all = app.engine.inspect(|node| {
        let members = node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().iter());
        Ok(members.filter(|it| it.standing == Standing::Revoked).map(|it| it.id).collect())
    });
    all.await
}

pub(super) fn version_id(text: &str) -> Result<VersionId, Problem> {
    text.parse().map_err(|_| no_such_version())
}

/// A time in RFC 3339, as milliseconds since 1970.
pub(crate) fn time_ms(text: &str) -> Result<u64, Problem> {
    let wrong = |_| Code::Malformed.because(format!("{text:?} is not a time like 2027-01-04T10:30:00Z"));
    // The commands print times with "UTC".
    let nanoseconds = text.replace(" UTC", "Z").parse::<jiff::Timestamp>().map_err(wrong)?.as_nanosecond();
    Ok((nanoseconds.max(0) as u128).div_ceil(1_000_000) as u64)
}

/// The reverse of [`time_ms`].
pub(super) fn time_in_words(ms: u64) -> String {
    jiff::Timestamp::from_millisecond(ms as i64).unwrap_or_default().to_string()
}

/// What the history calls a document.
pub(super) fn in_history(doc: &Known) -> Arc<str> {
    unpinned(&doc.identity).unwrap_or(&doc.identity).into()
}

async fn names_of(app: &App, authors: BTreeSet<Option<PeerId>>) -> Result<BTreeMap<Option<PeerId>, String>, Problem> {
    let names = app.engine.inspect(move |node| {
        let name = |author: Option<PeerId>| author.map(|it| node.name_of(it)).filter(|name| !name.is_empty());
        Ok(authors.into_iter().map(|author| (author, name(author).unwrap_or(UNKNOWN.into()))).collect())
    });
    names.await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EarlierVersion {
    /// Good only on this peer.
    pub id: String,
    /// When its last change reached this peer.
    pub at: u64,
    /// A time in RFC 3339 to which to go back, to undo this version and keep the one before.
    pub began: String,
    /// Who made it of the version before. Nobody, for the text with which this peer's history begins.
    pub authors: Vec<String>,
    /// How many characters they typed.
    pub added: u64,
    /// How many they deleted.
    pub deleted: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichVersions {
    /// At most so many.
    limit: Option<usize>,
    /// Only those older than the one with this id.
    before: Option<String>,
    /// Only those newer than the one with this id, or than the look that was answered with it.
    after: Option<String>,
}

/// List the versions that this peer has kept, newest first. The first is the present text
#[utoipa::path(
    get, path = "/v1/docs/{name}/versions", params(Named, WhichVersions), responses((status = OK, body = [EarlierVersion]))
)]
pub(super) async fn versions(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(WhichVersions { limit, before, after }): Query<WhichVersions>,
) -> Answer<Vec<EarlierVersion>> {
    let [before, after] = [before, after].map(|id| id.as_deref().map(version_id).transpose());
    let (before, after) = (before?, after?);
    let mut people = app.names_in(name.clone()).await?;
    let typists = Arc::new(std::mem::take(&mut people.typists));
    let all = with_past(&app, name, false, move |past| {
        past.typists = typists;
        let mut older = past.versions().skip_while(|it| before.is_some_and(|before| it.id >= before)).peekable();
        let older = std::iter::from_fn(|| {
            let mut it = older.next()?;
            // The whole second also takes in what a script did to other documents just before.
            let second = if it.began_ms == 0 { it.at_ms } else { it.began_ms } / 1000 * 1000;
            if older.peek().is_none_or(|before| before.at_ms < second) || it.began_ms == 0 {
                it.began_ms = second;
            }
            Some(it)
        });
        Ok(Vec::from_iter(older.take_while(|it| Some(it.id) > after).take(limit.unwrap_or(usize::MAX))))
    });
    let all = all.await?;
    let names = names_of(&app, all.iter().flat_map(|it| it.authors.iter().copied()).collect()).await?;
    let listed = all.into_iter().map(|it| EarlierVersion {
        id: it.id.to_string(),
        at: it.at_ms / 1000,
        began: time_in_words(it.began_ms),
        authors: (it.authors.iter().flat_map(|author| it.typists.iter().filter(move |(through, _)| through == author)))
            .map(|(author, typist)| people.label(&names[author], *typist))
            .collect(),
        added: it.added,
        deleted: it.deleted,
    });
    Ok(Json(listed.collect()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct WhichVersion {
    /// The document's name or identity, percent-encoded.
    #[param(value_type = String)]
    name: Arc<str>,
    /// As it was listed.
    id: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EarlierText {
    pub text: String,
}

/// Read an earlier version
#[utoipa::path(
    get, path = "/v1/docs/{name}/versions/{id}", params(WhichVersion), responses((status = OK, body = EarlierText))
)]
pub(super) async fn version(State(app): State<App>, Path(it): Path<WhichVersion>) -> Answer<EarlierText> {
    let text = with_past(&app, it.name, false, move |past| {
        let point = Point::At(version_id(&it.id)?);
        Ok(past.compare(point, point)?.old_text())
    });
    Ok(Json(EarlierText { text: text.await? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichChanges {
    /// The id of the old version. Without it or one of the next two, the one before the new.
    from: Option<String>,
    /// A time in RFC 3339. The old text is the one that this peer had then.
    since: Option<String>,
    /// What a look was answered with, or `last` for the last one. The old text is the one that was seen.
    seen: Option<String>,
    /// The id of the new version. The present text, if none.
    to: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PartKind {
    Same,
    Added,
    Deleted,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Part {
    pub kind: PartKind,
    pub text: String,
    /// Who added or deleted it.
    pub author: Option<String>,
    /// When that reached this peer.
    pub at: Option<u64>,
    /// If it was deleted: what a restore needs to put it back.
    pub deletion: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    /// From left to right. Without the added they are the old text, and without the deleted the new.
    pub parts: Vec<Part>,
}

/// Compare two versions, with who wrote or deleted each passage
#[utoipa::path(
    get, path = "/v1/docs/{name}/changes", params(Named, WhichChanges), responses((status = OK, body = Changes))
)]
pub(super) async fn changes(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(which): Query<WhichChanges>,
) -> Answer<Changes> {
    let mut people = app.names_in(name.clone()).await?;
    let typists = Arc::new(std::mem::take(&mut people.typists));
    let compared = with_past(&app, name, false, move |past| {
        past.typists = typists;
        let (old, new) = points(past, which)?;
        Ok((old, past.compare(old, new)?.parts))
    });
    let (old, parts) = compared.await?;
    let names = names_of(&app, parts.iter().filter_map(|part| Some(part.kind.deed()?.author)).collect()).await?;
    let mut position = 0;
    let parts = parts.into_iter().map(|part| {
        let (deed, len) = (part.kind.deed(), part.text.chars().count());
        let (kind, deletion) = match part.kind {
            Kind::Same => (PartKind::Same, None),
            Kind::Added(_) => (PartKind::Added, None),
            Kind::Deleted(_) => (PartKind::Deleted, Some(super::restore::deletion(old, position, &part.text))),
        };
        position += if kind == PartKind::Added { 0 } else { len };
        let (author, at) =
            deed.map(|deed| (people.label(&names[&deed.author], deed.typist), deed.at_ms / 1000)).unzip();
        Part { kind, text: part.text, author, at, deletion }
    });
    Ok(Json(Changes { parts: parts.collect() }))
}

fn points(past: &mut Past, WhichChanges { from, since, seen, to }: WhichChanges) -> Result<(Point, Point), Problem> {
    let to = to.as_deref().map(version_id).transpose()?;
    let old = match (from, since, seen.as_deref()) {
        (Some(from), None, None) => Point::At(version_id(&from)?),
        (None, Some(since), None) => Point::Before(time_ms(&since)?),
        (None, None, Some("last")) => past.seen.map_or(Point::Before(0), Point::AsOf),
        (None, None, Some(seen)) => Point::AsOf(version_id(seen)?),
        (None, None, None) => {
            let before = past.versions().skip(usize::from(to.is_none())).find(|it| to.is_none_or(|to| it.id < to));
            before.map_or(Point::Before(0), |it| Point::At(it.id))
        }
        _ => return Err(Code::Malformed.because("give only one of from, since and seen")),
    };
    let follows = |to: VersionId| match old {
        Point::At(from) => from > to,
        Point::Before(time) => past.versions().take_while(|it| it.id > to).any(|it| it.at_ms < time),
        Point::AsOf(_) | Point::Now => false,
    };
    if to.is_some_and(follows) {
        return Err(Code::Malformed.because("the old text is newer than the new one; give the older first"));
    }
    Ok((old, to.map_or(Point::Now, Point::At)))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Look {
    /// Names the look before this one, for `seen` and `after`. Null if this is the first, or if a person asks.
    pub before: Option<String>,
}

/// Note that this peer's user has seen the document as it is now
#[utoipa::path(post, path = "/v1/docs/{name}/looks", params(Named), responses((status = OK, body = Look)))]
pub(super) async fn look(
    State(app): State<App>,
    Extension(caller): Extension<Caller>,
    Path(Named { name }): Path<Named>,
) -> Answer<Look> {
    // A peer keeps one look for each document, and a person's must not hide news from its owner.
    if caller.person.is_some() {
        return Ok(Json(Look { before: None }));
    }
    let asked = app.engine.inspect(move |node| Ok(node.chronicle.look(Recent::identity_of(&mut node.peer, &name)?)));
    Ok(Json(Look { before: asked.await?.get().await?.map(|id| id.to_string()) }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Erased {}

/// Operators only: have every peer forget the document's earlier versions. Its present text stays
#[utoipa::path(delete, path = "/v1/docs/{name}/versions", params(Named), responses((status = OK, body = Erased)))]
pub(super) async fn erase(State(app): State<App>, Path(Named { name }): Path<Named>) -> Answer<Erased> {
    app.engine.request(Request::EraseHistory { doc: name }).await.map(|_| Json(Erased {}))
}
