//! Full-text search, with no index to keep. The peer's thread only fetches each document's bytes, a few at a time, and
//! other threads turn those into text and match it.

mod folded;
mod query;

use super::{Answer, App};
use axum::Json;
use axum::extract::{self, State};
use driftline_node::engine::NodeView;
use driftline_node::ids::Ids;
use driftline_node::problem::Problem;
use driftline_protocol::api::Rejection;
use driftline_protocol::{Listed, Transcript};
use query::{Query, Rank};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use utoipa::{IntoParams, ToSchema};

/// The longest that edits wait for a search.
const SLICE: Duration = Duration::from_millis(5);
/// These two bound the memory of all searches together.
const BATCH_BYTES: usize = 512 << 10;
static BATCHES: Semaphore = Semaphore::const_new(2 * THREADS);
/// Shared with the peer's jobs. Each keeps a few megabytes of heap, and a third would mostly wait for the fetching.
pub const THREADS: usize = 2;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Question {
    /// Words, and phrases in double quotes, all of which must be in a document's name or text.
    q: String,
    /// How many documents to return; 50 if left out.
    limit: Option<usize>,
    /// How many of the best to pass over first.
    offset: Option<usize>,
    /// Whether to list a document that cannot be read yet as `unread`. Otherwise it fails the search.
    unread: Option<bool>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub name: String,
    /// Whether the name alone has every word. These come first.
    pub named: bool,
    /// In the text.
    pub matches: usize,
    pub hits: Vec<Hit>,
    /// Which of those to open the document at. None if its name is what was found.
    pub best: Option<usize>,
    /// It was not searched, since this peer waits for the rest of it. These come last, beyond the limit.
    pub unread: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    pub position: usize,
    pub before: String,
    pub text: String,
    pub after: String,
    /// Of the first and the last character of `text`, by which it can be found in a later text.
    pub ids: Vec<Ids>,
}

/// Find documents by their words, ignoring case and accents
#[utoipa::path(get, path = "/v1/search", params(Question), responses((status = OK, body = [Found])))]
pub(super) async fn search(
    State(app): State<App>,
    extract::Query(question): extract::Query<Question>,
) -> Answer<Vec<Found>> {
    let query = Arc::new(Query::new(&question.q)?);
    let takes_a_part = question.unread == Some(true);
    let list = move |node: &mut NodeView| {
        if !takes_a_part {
            node.peer.require_whole_list()?;
        }
        Ok(Listed::all(&node.peer)?)
    };
    let mut unread = app.engine.inspect(list).await?;
    let (mut matching, mut held_back) = (JoinSet::new(), Vec::new());
    while !unread.is_empty() && !query.is_empty() {
        let (room, query) = (BATCHES.acquire().await.expect("it is never closed"), query.clone());
        let batch;
        (batch, unread) = app.engine.inspect(move |node| Ok((read_some(node, &mut unread)?, unread))).await?;
        if !batch.held_back.is_empty() && !takes_a_part {
            return Err(Rejection::Joining.into());
        }
        held_back.extend(batch.held_back);
        matching.spawn_blocking(move || {
            let find = |(name, text): (Arc<str>, Transcript)| find(&query, &name, text);
            let found = Vec::from_iter(batch.texts.into_iter().filter_map(find));
            drop(room);
            found
        });
    }
    let mut found = Vec::from_iter(matching.join_all().await.into_iter().flatten());
    found.sort_by(|(a_rank, a), (b_rank, b)| (b_rank, &a.name).cmp(&(a_rank, &b.name)));
    let (offset, limit) = (question.offset.unwrap_or(0), question.limit.unwrap_or(50));
    let mut found = Vec::from_iter(found.into_iter().skip(offset).take(limit).map(|(_, found)| found));
    if offset == 0 {
        held_back.sort();
        found.extend(held_back.iter().map(|name| Found { name: name.to_string(), unread: true, ..Found::default() }));
    }
    Ok(Json(found))
}

#[derive(Default)]
struct Batch {
    texts: Vec<(Arc<str>, Transcript)>,
    /// A read of these would be put off.
    held_back: Vec<Arc<str>>,
}

/// Fails while the peer must catch up before it lists. A damaged document, which its status names, is passed over.
/// So is one that has gone since it was listed.
fn read_some(node: &mut NodeView, unread: &mut Vec<Listed>) -> Result<Batch, Problem> {
    let (started, mut batch, mut bytes) = (Instant::now(), Batch::default(), 0);
    while started.elapsed() < SLICE
        && bytes < BATCH_BYTES
        && let Some(Listed { name, identity, .. }) = unread.pop()
    {
        match node.peer.transcript(&identity) {
            Ok(transcript) => {
                bytes += transcript.bytes();
                batch.texts.push((name, transcript));
            }
            Err(Rejection::Damaged | Rejection::NoSuchDocument | Rejection::Emptied | Rejection::NotHeld) => {}
            Err(Rejection::Joining) if node.peer.may_list().is_ok() => batch.held_back.push(name),
            Err(rejection) => return Err(rejection.into()),
        }
    }
    Ok(batch)
}

fn find(query: &Query, name: &str, transcript: Transcript) -> Option<(Rank, Found)> {
    let read = transcript.read().ok()?;
    let (rank, mut found) = query.find(name, &read.text)?;
    for hit in &mut found.hits {
        let ends = [hit.position, hit.position + hit.text.chars().count().saturating_sub(1)];
        hit.ids = ends.into_iter().filter_map(|position| Some(Ids(read.id_at(position)?.into()))).collect();
    }
    Some((rank, found))
}
