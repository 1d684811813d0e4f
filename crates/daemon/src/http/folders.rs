//! The fleet's top-level folders, and which of them this peer holds.

use super::{Answer, App, Body};
use axum::Json;
use axum::extract::State;
use driftline_node::Settings;
use driftline_node::engine::NodeView;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Folders;
use driftline_protocol::api::Request;
use driftline_protocol::selection::{Selection, folder_of};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use utoipa::ToSchema;

/// A metered link may hold the question back for some seconds, and the answer too.
const WAIT_FOR_SIZES: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Hold {
    Held,
    /// Chosen, and some of it is yet to come.
    Arriving,
    /// Not chosen, and on this disk until the voters have all that this site wrote in it.
    Leaving,
    /// Not chosen, and on this disk for a shipmate's sake, or because this peer is a voter.
    Kept,
    NotHeld,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TopFolder {
    /// `/` stands for the documents that are in no folder.
    pub name: String,
    pub state: Hold,
    /// Null if no peer that holds every folder has said.
    pub documents: Option<u64>,
    /// Of their texts.
    pub bytes: Option<u64>,
    /// How many attachments this peer lists in it.
    #[serde(default)]
    #[schema(required)]
    pub attachments: usize,
    /// The shipmates that reach the fleet through this peer, and hold it.
    pub kept_for: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TopFolders {
    /// Null if this peer holds all, also those that are made later.
    pub chosen: Option<Vec<String>>,
    /// A voter keeps every folder until the council has given its seat to another.
    pub voter: bool,
    /// False if no peer that holds every folder has answered just now. Some may then be missing, and sizes old.
    pub current: bool,
    pub folders: Vec<TopFolder>,
}

/// For `status`.
pub(super) fn chosen(node: &NodeView) -> Option<Vec<String>> {
    Folders(&node.peer).chosen().folders().map(|folders| Vec::from_iter(folders.iter().cloned()))
}

async fn describe(app: &App) -> Result<TopFolders, Problem> {
    let count = app.attachments.glance(|state| {
        let mut counts = BTreeMap::<String, usize>::new();
        state.keeper.catalog().live().keys().for_each(|path| *counts.entry(folder_of(path).into()).or_default() += 1);
        counts
    });
    let attachments = count.await;
    app.engine.inspect(move |node| Ok(with_attachments(node, &attachments))).await
}

fn with_attachments(node: &NodeView, attachments: &BTreeMap<String, usize>) -> TopFolders {
    let (folders, voter) = (Folders(&node.peer), node.peer.council().status().voter);
    let sizes = BTreeMap::from_iter(folders.sizes().into_iter().flatten().map(|it| (&it.name, it)));
    let arriving = BTreeSet::from_iter(folders.arriving().into_iter().map(folder_of));
    let named = [folders.chosen(), folders.held()].into_iter().filter_map(Selection::folders).flatten();
    let folder = |name: &String| {
        let has = |selection: &Selection| selection.folders().is_none_or(|folders| folders.contains(name));
        let kept_for = node.names_of(&folders.kept_for(name));
        let state = match (has(folders.chosen()), has(folders.held())) {
            (true, true) if !arriving.contains(name.as_str()) => Hold::Held,
            (true, _) => Hold::Arriving,
            (false, true) if voter || !kept_for.is_empty() => Hold::Kept,
            (false, true) => Hold::Leaving,
            (false, false) => Hold::NotHeld,
        };
        let is_known = folders.sizes().is_some();
        let (documents, bytes) = sizes.get(name).map_or((0, 0), |it| (it.documents, it.bytes));
        TopFolder {
            name: name.clone(),
            state,
            documents: is_known.then_some(documents),
            bytes: is_known.then_some(bytes),
            attachments: attachments.get(name).copied().unwrap_or_default(),
            kept_for,
        }
    };
    let all = BTreeSet::from_iter(sizes.keys().copied().chain(named).chain(attachments.keys()))
        .into_iter()
        .map(folder)
        .collect();
    TopFolders { chosen: chosen(node), voter, current: !folders.awaits_sizes(), folders: all }
}

async fn fetch(app: &App) -> Result<TopFolders, Problem> {
    app.engine.request(Request::AskForFolders).await?;
    let asked = tokio::time::Instant::now();
    let is_on_its_way =
        |node: &mut NodeView| Ok(Folders(&node.peer).awaits_sizes() && node.peer.network().has_way_out());
    while asked.elapsed() < WAIT_FOR_SIZES && app.engine.inspect(is_on_its_way).await? {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    describe(app).await
}

/// List the fleet's top-level folders, with their sizes, and say which this peer holds
#[utoipa::path(get, path = "/v1/folders", responses((status = OK, body = TopFolders)))]
pub(super) async fn folders(State(app): State<App>) -> Answer<TopFolders> {
    fetch(&app).await.map(Json)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Choice {
    /// Null for all.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub chosen: Option<Vec<String>>,
}

/// Choose the folders that this peer holds. No edit is lost by dropping one
#[utoipa::path(put, path = "/v1/folders", request_body = Choice, responses((status = OK, body = TopFolders)))]
pub(super) async fn choose(State(app): State<App>, Body(Choice { chosen }): Body<Choice>) -> Answer<TopFolders> {
    let checked = chosen.iter().flatten().try_for_each(|folder| Settings::check_folder(folder));
    checked.map_err(|why| Code::BadName.because(why))?;
    app.engine.request(Request::ChooseFolders(chosen.map_or(Selection::ALL, Selection::of_folders))).await?;
    describe(&app).await.map(Json)
}
