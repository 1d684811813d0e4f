//! Emptying the trash, of documents and attachments alike. After a listing, it takes only what that showed.
//!
//! A deletion can arrive between the look and the order, so the peer keeps each viewer's last list. A script that never
//! lists the trash is held to none.

use super::documents::Named;
use super::files::TrashedFile;
use super::names::{Refiled, Trashed, file};
use super::{Answer, App};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_node::Folder;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Registry;
use driftline_protocol::api::{Filing, Request};
use driftline_protocol::naming::composed;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use tokio::sync::Mutex;
use utoipa::{IntoParams, ToSchema};

/// Who lists the trash. What one of them was shown says nothing of what another has seen.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Viewer {
    #[default]
    Program,
    Terminal,
    Page,
    /// It only looks for a name, and shows the list to nobody.
    Nobody,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Viewing {
    /// Scripts leave it out.
    #[param(inline)]
    pub viewer: Option<Viewer>,
}

/// One row of a list.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Row {
    name: String,
    identity: String,
    /// Of a document. An attachment's identity stands for its bytes.
    contents: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Listing {
    /// The contents of the documents that were edited in the trash.
    edited: Vec<u64>,
    /// None if they have not been listed since all that could go was emptied.
    docs: Option<Vec<Row>>,
    files: Option<Vec<Row>>,
}

impl Listing {
    fn has(&self, meant: &str) -> bool {
        self.docs.iter().chain(&self.files).flatten().any(|it| is_meant(Some(meant), &it.identity, &it.name))
    }
}

/// Each viewer's last list. The terminal's is on disk too, since the peer may be restarted between two commands.
pub(super) struct Shown {
    folder: Folder,
    all: Mutex<HashMap<Viewer, Listing>>,
}

impl Shown {
    pub fn load(folder: Folder) -> Shown {
        // One that cannot be read has shown nothing.
        let nothing = || Listing { edited: Vec::new(), docs: Some(Vec::new()), files: Some(Vec::new()) };
        let saved = folder.trash_shown().transpose();
        let saved = saved.map(|text| text.ok().and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_else(nothing));
        Shown { folder, all: Mutex::new(saved.map(|it| (Viewer::Terminal, it)).into_iter().collect()) }
    }

    async fn change(&self, viewer: Viewer, change: impl FnOnce(&mut Listing)) {
        let mut all = self.all.lock().await;
        let listing = all.entry(viewer).or_default();
        let before = (viewer == Viewer::Terminal).then(|| listing.clone());
        change(listing);
        if before.is_some_and(|it| it != *listing) {
            let json = serde_json::to_string(listing).expect("numbers and strings are JSON");
            let _a_full_disk_must_still_be_emptied = self.folder.save_trash_shown(&json);
        }
    }

    pub async fn note_docs(&self, viewer: Viewer, all: &[Trashed]) {
        let contents = |it: &Trashed| u64::from_str_radix(it.contents.as_ref()?, 16).ok();
        let row = |it: &Trashed| Row { name: it.name.clone(), identity: it.identity.clone(), contents: contents(it) };
        let (edited, docs) = (all.iter().filter(|it| it.edited).filter_map(contents), all.iter().map(row));
        self.change(viewer, |it| (it.edited, it.docs) = (edited.collect(), Some(docs.collect()))).await
    }

    pub async fn note_files(&self, viewer: Viewer, all: &[TrashedFile]) {
        let row = |it: &TrashedFile| Row { name: it.path.clone(), identity: it.id.clone(), contents: None };
        self.change(viewer, |it| it.files = Some(all.iter().map(row).collect())).await
    }
}

/// By its identity, by its name, or by a folder with a slash at the end. With nothing `meant`, all are.
fn is_meant(meant: Option<&str>, identity: &str, name: &str) -> bool {
    meant.is_none_or(|it| {
        let (meant, name) = (composed(it), composed(name));
        identity == it || name == meant || meant.ends_with('/') && name.starts_with(&*meant)
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Scope {
    /// Attachments go too.
    attachments: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HavingSeen {
    /// The `contents` that the list gave. By default, those in the last list that this viewer got.
    seen: Option<String>,
}

/// Delete what is in the trash for good, but for documents that were edited there, or have come since it was last listed
#[utoipa::path(delete, path = "/v1/trash", params(Viewing, Scope), responses((status = OK, body = Refiled)))]
pub(super) async fn empty(
    State(app): State<App>,
    Query(Viewing { viewer }): Query<Viewing>,
    Query(scope): Query<Scope>,
) -> Answer<Refiled> {
    let viewer = viewer.unwrap_or_default();
    let listing = app.shown_trash.all.lock().await.get(&viewer).cloned().unwrap_or_default();
    let gone = take(&app, None, listing, scope).await?;
    if gone.unseen.is_empty() {
        app.shown_trash.change(viewer, |it| (it.docs, it.files) = (None, None)).await;
    }
    Ok(Json(gone))
}

/// Delete a document in the trash for good, unless it has an edit that the caller has not seen
#[utoipa::path(
    delete, path = "/v1/trash/{name}", params(Named, Viewing, HavingSeen, Scope), responses((status = OK, body = Refiled))
)]
pub(super) async fn empty_one(
    State(app): State<App>,
    Path(named): Path<Named>,
    Query(Viewing { viewer }): Query<Viewing>,
    Query(HavingSeen { seen }): Query<HavingSeen>,
    Query(scope): Query<Scope>,
) -> Answer<Refiled> {
    let mut listing = app.shown_trash.all.lock().await.get(&viewer.unwrap_or_default()).cloned().unwrap_or_default();
    if let Some(seen) = seen {
        let malformed = |_| Code::Malformed.because("`seen` must be the `contents` that the trash lists");
        let seen = u64::from_str_radix(&seen, 16).map_err(malformed)?;
        listing.edited = vec![seen];
        let as_seen = Row { name: named.name.to_string(), identity: named.name.to_string(), contents: Some(seen) };
        listing.docs.iter_mut().for_each(|rows| rows.push(as_seen.clone()));
    }
    // Its caller knows of it from elsewhere.
    if !listing.has(&named.name) {
        (listing.docs, listing.files) = (None, None);
    }
    take(&app, Some(named.name), listing, scope).await.map(Json)
}

async fn take(app: &App, meant: Option<Arc<str>>, listing: Listing, scope: Scope) -> Result<Refiled, Problem> {
    let Listing { edited: seen, docs, files } = listing;
    // What this peer has deleted was the owner's own doing, unless other people use it.
    let is_owners_alone = app.guard.people().is_empty();
    let owner = app.engine.glance(move |node| Ok(node.peer.me().filter(|_| is_owners_alone))).await?;
    let (mut filing, mut unseen) = (Filing::Empty { doc: meant.clone(), seen: seen.clone() }, Vec::new());
    if let Some(rows) = docs {
        let shown = HashSet::<_>::from_iter(rows.into_iter().map(|it| (Arc::from(it.identity), it.contents)));
        let mut now = app.engine.inspect(|node| Ok(Registry::of(&mut node.peer).trash())).await?;
        now.retain(|it| {
            !it.is_edited && it.contents.is_some() && is_meant(meant.as_deref(), &it.doc.identity, &it.doc.name)
        });
        let others =
            now.extract_if(.., |it| Some(it.by) != owner && !shown.contains(&(it.doc.identity.clone(), it.contents)));
        unseen.extend(others.map(|it| it.doc.name.to_string()));
        let listed = now.into_iter().filter_map(|it| Some((it.doc.identity, it.contents?))).collect();
        filing = Filing::EmptyListed { doc: meant.clone(), seen, listed };
    }
    let docs = file(app, Request::File { id: None, filing }).await;
    let has_no_such_document = docs.as_ref().is_err_and(|it| it.code == Code::NoSuchDocument);
    if scope.attachments != Some(true) || docs.is_err() && !has_no_such_document {
        return Ok(Refiled { docs: docs?, files: None, unseen });
    }
    let shown = files.map(|rows| HashSet::<_>::from_iter(rows.into_iter().map(|it| it.identity)));
    let chosen = app.attachments.look(|_, standing| Ok(standing.chosen.clone())).await?;
    let emptied = app.attachments.change(true, move |changes, catalog| {
        let (mut count, mut unseen) = (0, Vec::new());
        for (&id, entry) in catalog.trash().iter().map(|(id, file)| (id, file.entry())) {
            let identity = format!("{id:016x}");
            if !chosen.has_name(&entry.path) || !is_meant(meant.as_deref(), &identity, &entry.path) {
            } else if Some(entry.stamp.by) == owner || shown.as_ref().is_none_or(|it| it.contains(&identity)) {
                count += changes.empty(id).map(|()| 1)?;
            } else {
                unseen.push(entry.path.clone());
            }
        }
        Ok((count, unseen))
    });
    let (count, unseen_files) = emptied.await?;
    let docs = if count + unseen_files.len() > 0 { docs.unwrap_or_default() } else { docs? };
    Ok(Refiled { docs, files: (count > 0).then_some(count), unseen: [unseen, unseen_files].concat() })
}
