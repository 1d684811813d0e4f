//! What the lab reads from a peer over HTTP.

use crate::check::{Digest, LastLook, Shown};
use crate::load::Naming;
use crate::report::{document_multiple, peer_multiple};
use anyhow::Result;
use driftline::Client;
use driftline::client::document_path;
use driftline::http::documents::{Document, Listed, Progress};
use driftline::http::fleet::Fleet;
use driftline::http::holdings::Holdings;
use driftline::http::reorderings::Reordering;
use driftline::http::reports;
use driftline::http::status::{Memory, Status};
use driftline_node::ids::Ids;
use driftline_protocol::api::{Report, State};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::EpochKind;
use driftline_protocol::selection::Selection;
use driftline_text::{Span, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// For a last look, the wait for a turn included.
pub const PATIENCE: Duration = Duration::from_secs(15 * 60);
/// A peer may also go on writing seals by itself, and those change no text.
const MOST_READINGS: usize = 3;
/// The ids that one document shows can take a megabyte. Once so many documents have been asked for them, and have given so many
/// spans, the rest are held against those that the peer holds.
const MOST_ASKED_FOR_IDS: usize = 16;
const MOST_SPANS: usize = 200_000;

pub async fn status(client: &Client) -> Result<Status> {
    client.get("/v1/status?members=false").await
}

/// The ids that it holds, and how far it has read the ledger.
pub async fn holdings(client: &Client) -> Result<(Version, Index)> {
    holdings_at(client, "/v1/holdings").await.map(|(ids, read, _)| (ids, read))
}

/// With whether there is a preview.
async fn holdings_at(client: &Client, path: &str) -> Result<(Version, Index, bool)> {
    let Holdings { ids, ledger, preview } = client.get(path).await?;
    Ok((ids.into_iter().map(|ids| ids.0).collect(), Index(ledger), preview))
}

/// The worst of the peer's own and those of its documents.
pub async fn memory_multiple(client: Client) -> Result<f64> {
    let Memory { heap_bytes, documents, .. } = client.get("/v1/memory").await?;
    let mut whole = 0.0;
    // Listing loads documents, so it is left out while the heap is within the allowance.
    if peer_multiple(heap_bytes, || 1) > 0.0 {
        let listed: Vec<Listed> = client.get("/v1/docs").await?;
        whole = peer_multiple(heap_bytes, || listed.iter().map(|doc| doc.live_bytes).sum());
    }
    Ok(documents.iter().map(|view| document_multiple(view.heap_bytes, view.live_bytes)).fold(whole, f64::max))
}

/// `status` is from the very end of the run: a peer may go on cleaning up while it is read.
/// `saved` has the document and the ids of each of its own edits.
pub async fn last_look(
    client: &Client,
    status: Status,
    island: Option<u32>,
    saved: &[(usize, Span)],
    naming: Naming,
) -> Result<LastLook> {
    let mut held = holdings_at(client, "/v1/holdings").await?;
    let mut documents = BTreeMap::new();
    if island.is_none() {
        held.0 = still_shown(client, saved, naming).await?;
    } else if status.state != State::Joining {
        // No packets pass any more, but a peer that was behind goes on with those that it has.
        for _ in 0..MOST_READINGS {
            documents = read_documents(client, held.2 || is_behind(client).await?).await?;
            let after = holdings_at(client, "/v1/holdings").await?;
            if std::mem::replace(&mut held, after) == held {
                break;
            }
        }
    }
    let (have, read, _) = held;
    let Status { state, markers, stranded, folders, .. } = status;
    let (reports, removals) = match state {
        State::Joining => Default::default(),
        _ => (reports(client, true).await?, removals(client).await?),
    };
    let told = if reports.is_empty() { Vec::new() } else { self::reports(client, false).await? };
    let (told, losses) = (told.iter().map(|it| it.ids).collect(), Vec::new());
    let notices: Vec<Reordering> = if reports.is_empty() { Vec::new() } else { client.get("/v1/reorderings").await? };
    let docs = BTreeSet::from_iter(notices.iter().filter_map(|it| it.doc.as_deref()));
    let swapped = saved.iter().filter(|it| !docs.is_empty() && docs.contains(&*naming.name(it.0))).map(|it| it.1);
    let swapped = notices.first().is_none_or(|it| it.number == 1).then(|| Vec::from_iter(swapped).into());
    Ok(LastLook {
        swapped,
        island,
        state,
        have,
        read,
        documents,
        markers,
        stranded,
        reports,
        told,
        folders: folders.map_or(Selection::ALL, Selection::of_folders),
        sees_hidden: false,
        losses,
        removals,
    })
}

/// Only then can a base have come ahead of the rest.
async fn is_behind(client: &Client) -> Result<bool> {
    status(client).await.map(|status| status.held < status.checkpoint)
}

/// If it `may_show_more` than it holds, it is asked what each shows.
async fn read_documents(client: &Client, may_show_more: bool) -> Result<BTreeMap<std::sync::Arc<str>, Shown>> {
    let (mut documents, mut spans) = (BTreeMap::new(), 0);
    for Listed { name, .. } in client.get::<Vec<Listed>>("/v1/docs").await? {
        let Document { text, markers, .. } = client.get(&document_path(&name)).await?;
        let mut shown = Shown { text: Digest::of(&text), markers, previewed: None, beside_a_preview: None };
        if may_show_more && (documents.len() < MOST_ASKED_FOR_IDS || spans < MOST_SPANS) {
            let (ids, _, is_preview) = holdings_at(client, &format!("/v1/holdings?doc={name}")).await?;
            spans += ids.spans().count();
            (shown.previewed, shown.beside_a_preview) = (is_preview.then(|| ids.clone()), Some(ids));
        }
        documents.insert(name.into(), shown);
    }
    Ok(documents)
}

/// Those of its own saved edits that its reads include.
async fn still_shown(client: &Client, saved: &[(usize, Span)], naming: Naming) -> Result<Version> {
    let mut shown = Version::default();
    for &(doc, ids) in saved {
        let path = format!("{}/reach?ids={}", document_path(&naming.name(doc)), String::from(Ids(ids)));
        if client.get::<Progress>(&path).await.is_ok_and(|reach| reach.shown) {
            shown.insert(ids);
        }
    }
    Ok(shown)
}

async fn reports(client: &Client, all: bool) -> Result<Vec<Report>> {
    let report = |reports::Report { id, ids, doc, outcome, cause, moved, text, remains, .. }| {
        let (ids, moved_by) = (ids.0, moved.and_then(|moved| moved.by));
        Report { id, ids, doc, outcome, text, targets: Vec::new(), cause, moved_by, neighbours: None, remains }
    };
    Ok(client.get::<Vec<reports::Report>>(&format!("/v1/reports?all={all}")).await?.into_iter().map(report).collect())
}

async fn removals(client: &Client) -> Result<Vec<String>> {
    let history = client.get::<Fleet>("/v1/fleet").await?.history.into_iter();
    Ok(history
        .filter(|epoch| matches!(epoch.event, EpochKind::Removed | EpochKind::Retired | EpochKind::Revoked))
        .flat_map(|epoch| epoch.names)
        .collect())
}
