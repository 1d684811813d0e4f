//! Full-text search, with no index to keep. The peer's thread only fetches each document's bytes, a few at a time, and
//! other threads turn those into text and match it.

use super::{Answer, App};
use axum::Json;
use axum::extract::{Query, State};
use driftline_node::engine::NodeView;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Transcript;
use driftline_protocol::api::Rejection;
use regex::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use std::ops::Range;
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
/// Each keeps a few megabytes of heap, and a third would mostly wait for the fetching.
pub const THREADS: usize = 2;
const MAX_QUERY_BYTES: usize = 256;
const MAX_COUNTED_MATCHES: usize = 100;
const HITS: usize = 3;
const CONTEXT_CHARS: usize = 40;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Question {
    /// Words, all of which must be in a document's name or text.
    q: String,
    /// How many documents to return; 50 if left out.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub name: String,
    /// Whether the name alone has every word. These come first.
    pub named: bool,
    /// In the text, counting at most 100 for each word.
    pub matches: usize,
    pub hits: Vec<Hit>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    pub position: usize,
    pub before: String,
    pub text: String,
    pub after: String,
}

/// Find documents by their words, ignoring case
#[utoipa::path(get, path = "/v1/search", params(Question), responses((status = OK, body = [Found])))]
pub(super) async fn search(State(app): State<App>, Query(question): Query<Question>) -> Answer<Vec<Found>> {
    let words = Arc::new(words(&question.q)?);
    let mut unread = app.engine.inspect(|node| Ok(node.peer.names()?)).await?;
    let mut matching = JoinSet::new();
    while !unread.is_empty() && !words.is_empty() {
        let (room, words) = (BATCHES.acquire().await.expect("it is never closed"), words.clone());
        let batch;
        (batch, unread) = app.engine.inspect(move |node| Ok((read_some(node, &mut unread)?, unread))).await?;
        matching.spawn_blocking(move || {
            let find = |(name, text): (Arc<str>, Transcript)| find(&words, &name, &text.into_text().ok()?);
            let found = Vec::from_iter(batch.into_iter().filter_map(find));
            drop(room);
            found
        });
    }
    let mut found = Vec::from_iter(matching.join_all().await.into_iter().flatten());
    found.sort_by(|a, b| (b.named, b.matches, &a.name).cmp(&(a.named, a.matches, &b.name)));
    found.truncate(question.limit.unwrap_or(50));
    Ok(Json(found))
}

fn words(query: &str) -> Result<Vec<Regex>, Problem> {
    if query.len() > MAX_QUERY_BYTES {
        return Err(Code::TooLarge.because(format!("a search has at most {MAX_QUERY_BYTES} bytes")));
    }
    let compile = |word| RegexBuilder::new(&regex::escape(word)).case_insensitive(true).build();
    let mut words: Vec<Regex> = Vec::new();
    for word in query.split_whitespace() {
        let is_repeated = words.iter().any(|earlier| earlier.find(word).is_some_and(|found| found.len() == word.len()));
        if !is_repeated {
            words.push(compile(word).map_err(|error| Code::Malformed.because(error))?);
        }
    }
    Ok(words)
}

/// Fails while the peer must catch up before it answers. A damaged document, which its status names, is passed over.
fn read_some(node: &mut NodeView, unread: &mut Vec<Arc<str>>) -> Result<Vec<(Arc<str>, Transcript)>, Problem> {
    let (started, mut batch, mut bytes) = (Instant::now(), Vec::new(), 0);
    while started.elapsed() < SLICE
        && bytes < BATCH_BYTES
        && let Some(name) = unread.pop()
    {
        match node.peer.transcript(&name) {
            Ok(transcript) => {
                bytes += transcript.bytes();
                batch.push((name, transcript));
            }
            Err(Rejection::Damaged) => {}
            Err(rejection) => return Err(rejection.into()),
        }
    }
    Ok(batch)
}

fn find(words: &[Regex], name: &str, text: &str) -> Option<Found> {
    let mut matches = Vec::new();
    for word in words {
        let before = matches.len();
        let found = word.find_iter(text).take(MAX_COUNTED_MATCHES);
        matches.extend(found.enumerate().map(|(nth, found)| (nth, found.start(), found.end())));
        if matches.len() == before && !word.is_match(name) {
            return None;
        }
    }
    // Each word's first match comes before any word's second, so that a common word does not hide a rare one.
    matches.sort_unstable();
    let mut hits: Vec<(Range<usize>, Hit)> = Vec::new();
    for &(_, start, end) in &matches {
        if hits.len() < HITS && !hits.iter().any(|(shown, _)| shown.start <= start && end <= shown.end) {
            let hit = Hit::at(text, start..end);
            hits.push((start - hit.before.len()..end + hit.after.len(), hit));
        }
    }
    hits.sort_unstable_by_key(|(_, hit)| hit.position);
    let (named, hits) = (words.iter().all(|word| word.is_match(name)), hits.into_iter().map(|(_, hit)| hit).collect());
    Some(Found { name: name.into(), named, matches: matches.len(), hits })
}

impl Hit {
    fn at(text: &str, Range { start, end }: Range<usize>) -> Hit {
        let before: Vec<_> = text[..start].chars().rev().take_while(|c| *c != '\n').take(CONTEXT_CHARS).collect();
        Hit {
            position: text[..start].chars().count(),
            before: before.into_iter().rev().collect(),
            text: text[start..end].into(),
            after: text[end..].chars().take_while(|c| *c != '\n').take(CONTEXT_CHARS).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_must_match_and_positions_count_code_points() {
        let search = |query| find(&words(query).unwrap(), "logs/ice.md", "🐧 seen\nat Ny-Ålesund (a.m.)\nby two");
        let hit = Hit { position: 13, before: "at Ny-".into(), text: "Ålesund".into(), after: " (a.m.)".into() };
        assert_eq!(search("ålesund ICE").unwrap().hits, [hit]);
        assert!(search("ålesund krill").is_none());
        assert!(search("s..n").is_none());
    }

    #[test]
    fn a_repeated_word_counts_once() {
        let matches = |query| find(&words(query).unwrap(), "log", "ice, iceberg, krill").unwrap().matches;
        assert_eq!([matches("ice krill"), matches("ice krill ICE"), matches("ice iceberg")], [3, 3, 3]);
    }

    #[test]
    fn hits_show_every_word_and_no_passage_twice() {
        let found = find(&words("ice krill").unwrap(), "log", "ice on ice\nice\nice\nice\nkrill").unwrap();
        assert_eq!((found.matches, Vec::from_iter(found.hits.iter().map(|hit| hit.position))), (6, vec![0, 11, 23]));
    }
}
