//! Full-text search. It reads every document, a few at a time, so that the peer goes on working and keeps no index.

use super::{Answer, App};
use crate::engine::Scene;
use crate::problem::{Code, Problem};
use axum::Json;
use axum::extract::{Query, State};
use regex::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};
use utoipa::{IntoParams, ToSchema};

const SLICE: Duration = Duration::from_millis(10);
const MAX_QUERY_BYTES: usize = 256;
const MAX_COUNTED_MATCHES: usize = 100;
const HITS: usize = 3;
const CONTEXT_CHARS: usize = 40;

#[derive(Deserialize, IntoParams)]
pub(super) struct Question {
    /// Words, all of which must be in a document's name or text.
    q: String,
    /// How many documents to return; 50 if left out.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub name: String,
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

struct Search {
    words: Vec<Regex>,
    unread: Vec<Arc<str>>,
    found: Vec<Found>,
}

/// Find documents by their words, ignoring case
#[utoipa::path(get, path = "/v1/search", params(Question), responses((status = OK, body = [Found])))]
pub(super) async fn search(State(app): State<App>, Query(question): Query<Question>) -> Answer<Vec<Found>> {
    let words = words(&question.q)?;
    let names = app.engine.inspect(|scene| Ok(scene.peer.names())).await?;
    let mut search = Search { words, unread: names.into_iter().map(|(name, _)| name).collect(), found: Vec::new() };
    while !search.unread.is_empty() && !search.words.is_empty() {
        search = app.engine.inspect(move |scene| Ok(search.read_some(scene))).await?;
    }
    search.found.sort_by(|a, b| (Reverse(a.matches), &a.name).cmp(&(Reverse(b.matches), &b.name)));
    search.found.truncate(question.limit.unwrap_or(50));
    Ok(Json(search.found))
}

fn words(query: &str) -> Result<Vec<Regex>, Problem> {
    if query.len() > MAX_QUERY_BYTES {
        return Err(Code::TooLarge.because(format!("a search has at most {MAX_QUERY_BYTES} bytes")));
    }
    let compile = |word| RegexBuilder::new(&regex::escape(word)).case_insensitive(true).build();
    query.split_whitespace().map(|word| compile(word).map_err(|error| Code::Malformed.because(error))).collect()
}

impl Search {
    /// A document that cannot be read yet is passed over.
    fn read_some(mut self, scene: &mut Scene) -> Search {
        let started = Instant::now();
        while started.elapsed() < SLICE
            && let Some(name) = self.unread.pop()
        {
            self.found.extend(scene.peer.peek(&name).ok().and_then(|text| find(&self.words, &name, &text)));
        }
        self
    }
}

fn find(words: &[Regex], name: &str, text: &str) -> Option<Found> {
    let mut matches = Vec::new();
    for word in words {
        let before = matches.len();
        matches.extend(word.find_iter(text).take(MAX_COUNTED_MATCHES).map(|found| (found.start(), found.end())));
        if matches.len() == before && !word.is_match(name) {
            return None;
        }
    }
    matches.sort_unstable();
    let hits = matches.iter().take(HITS).map(|&(start, end)| {
        let before: Vec<_> = text[..start].chars().rev().take_while(|c| *c != '\n').take(CONTEXT_CHARS).collect();
        Hit {
            position: text[..start].chars().count(),
            before: before.into_iter().rev().collect(),
            text: text[start..end].into(),
            after: text[end..].chars().take_while(|c| *c != '\n').take(CONTEXT_CHARS).collect(),
        }
    });
    Some(Found { name: name.into(), matches: matches.len(), hits: hits.collect() })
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
}
