//! Full-text search, with no index to keep. The peer's thread only fetches each document's bytes, a few at a time, and
//! other threads turn those into text and match it.

use super::unaccented::Unaccented;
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
/// Shared with the peer's jobs. Each keeps a few megabytes of heap, and a third would mostly wait for the fetching.
pub const THREADS: usize = 2;
const MAX_QUERY_BYTES: usize = 256;
/// Of each word, to choose the hits from.
const MAX_KEPT_MATCHES: usize = 100;
const HITS: usize = 3;
const CONTEXT_CHARS: usize = 40;
/// A phone's keyboard types curly ones.
const QUOTES: [char; 4] = ['"', '“', '”', '„'];
/// Between the words of a phrase, which may run over the end of a line. They are those at which a question is split.
const SPACES: &str = r"[\t-\r \u{85}\u{a0}\u{1680}\u{2000}-\u{200a}\u{2028}\u{2029}\u{202f}\u{205f}\u{3000}]+";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Question {
    /// Words, and phrases in double quotes, all of which must be in a document's name or text.
    q: String,
    /// How many documents to return; 50 if left out.
    limit: Option<usize>,
    /// Whether to list a document that cannot be read yet as `unread`. Otherwise it fails the search.
    unread: Option<bool>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub name: String,
    /// Whether the name alone has every word. These come first.
    pub named: bool,
    /// In the text.
    pub matches: usize,
    pub hits: Vec<Hit>,
    /// It was not searched, since this peer waits for the rest of it. These come last, beyond the limit.
    pub unread: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    pub position: usize,
    pub before: String,
    pub text: String,
    pub after: String,
}

/// Find documents by their words, ignoring case and accents
#[utoipa::path(get, path = "/v1/search", params(Question), responses((status = OK, body = [Found])))]
pub(super) async fn search(State(app): State<App>, Query(question): Query<Question>) -> Answer<Vec<Found>> {
    let words = Arc::new(words(&question.q)?);
    let mut unread = app.engine.inspect(|node| Ok(node.peer.names()?)).await?;
    let (mut matching, mut held_back) = (JoinSet::new(), Vec::new());
    while !unread.is_empty() && !words.is_empty() {
        let (room, words) = (BATCHES.acquire().await.expect("it is never closed"), words.clone());
        let batch;
        (batch, unread) = app.engine.inspect(move |node| Ok((read_some(node, &mut unread)?, unread))).await?;
        if !batch.held_back.is_empty() && question.unread != Some(true) {
            return Err(Rejection::Joining.into());
        }
        held_back.extend(batch.held_back);
        matching.spawn_blocking(move || {
            let find = |(name, text): (Arc<str>, Transcript)| find(&words, &name, &text.into_text().ok()?);
            let found = Vec::from_iter(batch.texts.into_iter().filter_map(find));
            drop(room);
            found
        });
    }
    let mut found = Vec::from_iter(matching.join_all().await.into_iter().flatten());
    found.sort_by(|a, b| (b.named, b.matches, &a.name).cmp(&(a.named, a.matches, &b.name)));
    found.truncate(question.limit.unwrap_or(50));
    held_back.sort();
    let unread =
        |name: &Arc<str>| Found { name: name.to_string(), named: false, matches: 0, hits: Vec::new(), unread: true };
    found.extend(held_back.iter().map(unread));
    Ok(Json(found))
}

/// A phrase counts as one word. One whose quote is not closed yet runs to the end.
fn words(query: &str) -> Result<Vec<Regex>, Problem> {
    if query.len() > MAX_QUERY_BYTES {
        return Err(Code::TooLarge.because(format!("a search has at most {MAX_QUERY_BYTES} bytes")));
    }
    let query = Unaccented::new(query);
    let mut words: Vec<Regex> = Vec::new();
    for (index, stretch) in query.text().split(QUOTES).enumerate() {
        let parts = Vec::from_iter(stretch.split_whitespace());
        let is_quoted = index % 2 == 1;
        for phrase in parts.chunks(if is_quoted { parts.len().max(1) } else { 1 }) {
            let word = phrase.join(" ");
            if !words.iter().any(|earlier| earlier.find(&word).is_some_and(|found| found.len() == word.len())) {
                let pattern = Vec::from_iter(phrase.iter().map(|part| regex::escape(part))).join(SPACES);
                let compiled = RegexBuilder::new(&pattern).case_insensitive(true).build();
                words.push(compiled.map_err(|error| Code::Malformed.because(error))?);
            }
        }
    }
    Ok(words)
}

#[derive(Default)]
struct Batch {
    texts: Vec<(Arc<str>, Transcript)>,
    /// A read of these would be put off.
    held_back: Vec<Arc<str>>,
}

/// Fails while the peer must catch up before it lists. A damaged document, which its status names, is passed over.
fn read_some(node: &mut NodeView, unread: &mut Vec<Arc<str>>) -> Result<Batch, Problem> {
    let (started, mut batch, mut bytes) = (Instant::now(), Batch::default(), 0);
    while started.elapsed() < SLICE
        && bytes < BATCH_BYTES
        && let Some(name) = unread.pop()
    {
        match node.peer.transcript(&name) {
            Ok(transcript) => {
                bytes += transcript.bytes();
                batch.texts.push((name, transcript));
            }
            Err(Rejection::Damaged) => {}
            Err(Rejection::Joining) if node.peer.may_list().is_ok() => batch.held_back.push(name),
            Err(rejection) => return Err(rejection.into()),
        }
    }
    Ok(batch)
}

fn find(words: &[Regex], name: &str, text: &str) -> Option<Found> {
    let (plain_name, plain) = (Unaccented::new(name), Unaccented::new(text));
    let (mut matches, mut beyond) = (Vec::new(), 0);
    for word in words {
        let before = matches.len();
        let mut all = word.find_iter(plain.text()).fuse();
        let found = all.by_ref().take(MAX_KEPT_MATCHES);
        matches.extend(
            found.enumerate().map(|(nth, found)| (nth, plain.original(found.start()), plain.original(found.end()))),
        );
        beyond += all.count();
        if matches.len() == before && !word.is_match(plain_name.text()) {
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
    let named = words.iter().all(|word| word.is_match(plain_name.text()));
    let hits = hits.into_iter().map(|(_, hit)| hit).collect();
    Some(Found { name: name.into(), named, matches: matches.len() + beyond, hits, unread: false })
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

    fn hits(query: &str, text: &str) -> Vec<(usize, String)> {
        let hits = find(&words(query).unwrap(), "log", text).into_iter().flat_map(|found| found.hits);
        hits.map(|hit| (hit.position, hit.text)).collect()
    }

    #[test]
    fn accents_count_on_neither_side_and_hits_are_as_written() {
        assert_eq!(hits("tromso", "Été à Tromsø"), [(6, "Tromsø".into())]);
        assert_eq!(hits("CAFÉ", "cafe"), [(0, "cafe".into())]);
        assert_eq!(hits("cafe", "e\u{301} cafe\u{301}!"), [(3, "cafe\u{301}".into())]);
        assert!(find(&words("meteo").unwrap(), "météo.md", "").unwrap().named);
    }

    #[test]
    fn a_phrase_is_its_words_in_order_with_only_space_between() {
        let text = "ice, fast\nand fast\r\n  ice";
        for query in ["\"fast ice\"", "“FAST  ice”", "log \"fast ice", "\"fast ice\" \"fast ice\" \"\""] {
            assert_eq!(hits(query, text), [(14, "fast\r\n  ice".into())], "{query}");
        }
        assert_eq!(hits("\"ice fast\"", text), []);
        assert!(words("\" \" \u{301}").unwrap().is_empty());
    }

    #[test]
    fn a_phrase_finds_itself_whatever_space_it_has() {
        for space in ('\0'..=char::MAX).filter(|c| c.is_whitespace()) {
            assert_eq!(hits(&format!("\"40{space}kn\""), &format!("40{space}kn")).len(), 1, "{space:?}");
        }
    }

    #[test]
    fn every_match_is_counted() {
        assert_eq!(find(&words("krill").unwrap(), "log", &"krill ".repeat(159)).unwrap().matches, 159);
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
