//! Which person made which edit. No edit is credited to a person who did not make it; in doubt it is the laptop's.
//!
//! A laptop notes the ids of its people's edits in a table of the document's folder, so every peer that has the text
//! can name them. No edit waits for that, and a crash loses the last few seconds of names.

use crate::http::App;
use crate::http::roles::Caller;
use driftline_node::chronicle::{Typist, Typists};
use driftline_node::engine::{Handle, NodeView};
use driftline_node::live::{FromPeer, LiveRequest};
use driftline_node::problem::Problem;
use driftline_protocol::Tables;
use driftline_protocol::api::{Request, Rewrite, Table, TableLine};
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::{TYPISTS, parts_of, unpinned};
use driftline_protocol::selection::folder_of;
use driftline_text::{Id, Span, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::sleep;

const BEFORE_WRITING: Duration = Duration::from_secs(1);
/// Each writing costs every link about 60 bytes.
const BETWEEN_WRITINGS: Duration = Duration::from_secs(10);
/// A line is sent anew each time that it grows, until it has this many spans.
const MOST_SPANS_IN_A_LINE: usize = 24;
/// Beyond this, each laptop that has more than its share drops its oldest lines.
const TABLE_BYTES: usize = 256 << 10;
const LEAST_SHARE_BYTES: usize = 1 << 10;
/// Only a disk that fails lets so many pile up. Further edits are then the laptop's.
const MOST_UNWRITTEN: usize = 100_000;

#[derive(Clone)]
struct Credit {
    table: Table,
    person: Arc<str>,
    ids: Span,
}

/// Whom to credit with an edit that is about to be asked for.
pub(in crate::http) struct Claim {
    table: Table,
    person: Arc<str>,
}

impl Claim {
    /// None for the peer's owner, and if an edit with this id is saved already: the answer would then have that one's ids,
    /// and it may be somebody else's.
    pub async fn of(engine: &Handle, caller: &Caller, doc: Arc<str>, id: &str) -> Option<Claim> {
        let person = caller.person.as_ref()?.name.clone();
        let earlier = engine.request(Request::Recall { doc: doc.clone(), id: id.into() });
        let (earlier, table) = tokio::join!(earlier, engine.glance(move |node| Ok(table_of(node, &doc))));
        Some(Claim { table: table.ok()??, person }).filter(|_| earlier.is_err())
    }
}

#[derive(Default)]
pub(in crate::http) struct Credits {
    unwritten: Mutex<Vec<Credit>>,
    has_news: Notify,
    writing: tokio::sync::Mutex<()>,
}

impl Credits {
    pub fn note(&self, claim: Option<Claim>, ids: Span) {
        let mut unwritten = self.unwritten();
        if let Some(Claim { table, person }) = claim.filter(|_| unwritten.len() < MOST_UNWRITTEN) {
            unwritten.push(Credit { table, person, ids });
            self.has_news.notify_one();
        }
    }

    fn unwritten(&self) -> MutexGuard<'_, Vec<Credit>> {
        self.unwritten.lock().expect("nothing panics while holding this")
    }

    pub async fn keep_writing(self: Arc<Self>, engine: Handle) {
        loop {
            self.has_news.notified().await;
            sleep(BEFORE_WRITING).await;
            if self.write(&engine).await.is_err() {
                self.has_news.notify_one();
            }
            sleep(BETWEEN_WRITINGS).await;
        }
    }

    /// If it fails, all is tried again. To credit an id twice does no harm.
    pub async fn write(&self, engine: &Handle) -> Result<(), Problem> {
        let _turn = self.writing.lock().await;
        let credits = self.unwritten().clone();
        let count = credits.len();
        if count == 0 {
            return Ok(());
        }
        for rewrite in engine.inspect(move |node| Ok(rewrites(node, credits))).await? {
            // A refusal is for good: the folder has left this peer, or the peer has left the fleet.
            match engine.request(Request::RewriteTables { rewrites: vec![rewrite], needs_operator: false }).await {
                Err(problem) if problem.status >= 500 => return Err(problem),
                _ => {}
            }
        }
        self.unwritten().drain(..count);
        Ok(())
    }

    /// Who has typed in this document's folder.
    pub fn read(&self, node: &mut NodeView, doc: &str) -> Names {
        let mut names = Names::default();
        let lines = table_of(node, doc).and_then(|table| Tables(&mut node.peer).lines(&table).ok()).unwrap_or_default();
        for Line { person, spans } in lines.iter().filter_map(Line::parse) {
            names.add(person, &spans);
        }
        self.unwritten().iter().for_each(|it| names.add(&it.person, &[it.ids]));
        names
    }
}

/// Credits one socket's edits.
pub(in crate::http) struct SocketCredits<'a> {
    credits: &'a Credits,
    caller: &'a Caller,
    pending: Mutex<Pending>,
}

#[derive(Default)]
struct Pending {
    /// By the document, as the client names it, and the edit's id.
    claims: BTreeMap<(Arc<str>, String), Claim>,
    /// A socket goes on with the identity that it watches, whatever that is called by now.
    watched: BTreeMap<Arc<str>, Arc<str>>,
}

impl<'a> SocketCredits<'a> {
    pub fn new(credits: &'a Credits, caller: &'a Caller) -> SocketCredits<'a> {
        SocketCredits { credits, caller, pending: Mutex::default() }
    }

    fn pending(&self) -> MutexGuard<'_, Pending> {
        self.pending.lock().expect("nothing panics while holding this")
    }

    /// To be awaited before the request is passed on.
    pub async fn asked(&self, engine: &Handle, doc: &Arc<str>, request: &LiveRequest) {
        if self.caller.person.is_none() {
            return;
        }
        let meant = self.pending().watched.get(doc).unwrap_or(doc).clone();
        match (request, request.edit_id()) {
            (LiveRequest::Watch { .. }, _) => {
                let known = engine.glance(move |node| Ok(node.peer.known(&meant))).await.ok().flatten();
                self.pending().watched.extend(known.map(|it| (doc.clone(), it.identity)));
            }
            (LiveRequest::Unwatch, _) => _ = self.pending().watched.remove(doc),
            (_, Some(id)) => {
                let claim = Claim::of(engine, self.caller, meant, id).await;
                self.pending().claims.extend(claim.map(|it| ((doc.clone(), id.into()), it)));
            }
            _ => {}
        }
    }

    /// `message` is a [`FromPeer`] in JSON.
    pub fn told(&self, message: &[u8]) {
        let claims = &mut self.pending().claims;
        if claims.is_empty() {
            return;
        }
        match serde_json::from_slice(message) {
            Ok(FromPeer::Saved { doc, id, ids, .. }) => self.credits.note(claims.remove(&(doc, id)), ids.0),
            Ok(FromPeer::Error { doc: Some(doc), id: Some(id), .. }) => _ = claims.remove(&(doc, id)),
            _ => {}
        }
    }
}

impl App {
    pub(in crate::http) async fn names_in(&self, doc: Arc<str>) -> Result<Names, Problem> {
        let credits = self.credits.clone();
        self.engine.inspect(move |node| Ok(credits.read(node, &doc))).await
    }
}

#[derive(Default)]
pub(in crate::http) struct Names {
    pub typists: Typists,
    /// By [`Typist`].
    people: Vec<String>,
    numbers: BTreeMap<String, Typist>,
}

impl Names {
    fn add(&mut self, person: &str, spans: &[Span]) {
        let number = *self.numbers.entry(person.into()).or_insert_with(|| {
            self.people.push(person.into());
            self.people.len() as Typist - 1
        });
        spans.iter().for_each(|&ids| self.typists.add(ids, number));
    }

    /// For those of the `edits` that are the `author`'s. If one is no person's, they are the laptop's together.
    pub fn of_edits(&self, node: &NodeView, author: PeerId, edits: &[Id]) -> String {
        let own = edits.iter().filter(|id| PeerId::author_of(id.stream) == author);
        let typists = own.map(|&id| self.typists.stretches(id.into())[0].1).collect::<Option<BTreeSet<_>>>();
        self.label(&node.name_of(author), typists.unwrap_or_default())
    }

    /// As in "second mate on bridge". The page's `writer` has the same form.
    pub fn label(&self, laptop: &str, typists: impl IntoIterator<Item = Typist>) -> String {
        let people = Vec::from_iter(typists.into_iter().map(|it| self.people[it as usize].clone()));
        if people.is_empty() { laptop.into() } else { format!("{} on {laptop}", crate::cli::words::list(&people)) }
    }
}

fn table_of(node: &NodeView, doc: &str) -> Option<Table> {
    let identity = node.peer.known(doc)?.identity;
    let folder = folder_of(parts_of(unpinned(&identity).unwrap_or(&identity)).0);
    Some(Table { name: TYPISTS, folder: Some(folder.into()) })
}

fn rewrites(node: &mut NodeView, credits: Vec<Credit>) -> Vec<Rewrite> {
    let mut by_table = BTreeMap::<Table, Vec<Credit>>::new();
    credits.into_iter().for_each(|it| by_table.entry(it.table.clone()).or_default().push(it));
    let rewrite = |(table, credits): (Table, Vec<Credit>)| {
        let lines = Tables(&mut node.peer).lines(&table).unwrap_or_default();
        let (remove, add) = changes(&lines, &credits);
        Rewrite { table, remove, add, names: Vec::new() }
    };
    by_table.into_iter().map(rewrite).collect()
}

/// The lines to remove, and those to add.
fn changes(lines: &[TableLine], credits: &[Credit]) -> (Vec<String>, Vec<String>) {
    let (mut remove, mut add, mut grouped) = (Vec::new(), Vec::new(), BTreeMap::<_, Vec<Span>>::new());
    credits.iter().for_each(|it| grouped.entry((it.ids.start.stream, &*it.person)).or_default().push(it.ids));
    let me = PeerId::author_of(credits[0].ids.start.stream);
    let own = Vec::from_iter(lines.iter().filter(|it| it.author == me));
    for ((stream, person), mut spans) in grouped {
        let mut parsed = own.iter().rev().filter_map(|&line| Some((line, Line::parse(line)?)));
        let last = parsed.find(|(_, it)| it.person == person && it.spans[0].start.stream == stream);
        if let Some((line, last)) = last.filter(|(_, it)| it.spans.len() < MOST_SPANS_IN_A_LINE) {
            remove.push(line.text.clone());
            spans.extend(last.spans);
        }
        spans.sort();
        spans.dedup_by(|next, last| {
            let joins = next.start <= last.end();
            last.len = if joins { last.len.max(next.end().counter - last.start.counter) } else { last.len };
            joins
        });
        add.extend(spans.chunks(MOST_SPANS_IN_A_LINE).map(|spans| Line { person, spans: spans.into() }.to_string()));
    }
    let bytes = |line: &TableLine| line.text.len() + 1;
    if lines.iter().map(bytes).sum::<usize>() > TABLE_BYTES {
        let share = LEAST_SHARE_BYTES.max(TABLE_BYTES / BTreeSet::from_iter(lines.iter().map(|it| it.author)).len());
        let mut newer = 0;
        let oldest = own.iter().rev().skip_while(|it| (newer += bytes(it), newer <= share).1);
        remove.extend(oldest.map(|it| it.text.clone()));
    }
    (remove, add)
}

/// `STREAM GAP+LENGTH,GAP+LENGTH PERSON`, where each gap counts from the end of the span before.
struct Line<'a> {
    person: &'a str,
    /// At least one, all of one stream, and in order.
    spans: Vec<Span>,
}

impl Line<'_> {
    /// A laptop speaks only for its own edits.
    fn parse(line: &TableLine) -> Option<Line<'_>> {
        let (stream, rest) = line.text.split_once(' ')?;
        let (spans, person) = rest.split_once(' ')?;
        let (stream, mut end) = (StreamId(u64::from_str_radix(stream, 16).ok()?), 0u64);
        let spans = spans.split(',').map(|span| {
            let (gap, len) = span.split_once('+')?;
            let (counter, len) = (end.checked_add(gap.parse().ok()?)?, len.parse().ok()?);
            end = counter.checked_add(len)?;
            Some(Span { start: Id { stream, counter }, len })
        });
        let is_sound = PeerId::author_of(stream) == line.author && super::register::is_name(person);
        Some(Line { person, spans: spans.collect::<Option<_>>()? }).filter(|_| is_sound)
    }
}

impl std::fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let ends = std::iter::once(0).chain(self.spans.iter().map(|it| it.end().counter));
        let spans = self.spans.iter().zip(ends).map(|(it, end)| format!("{}+{}", it.start.counter - end, it.len));
        write!(f, "{:x} {} {}", self.spans[0].start.stream.0, Vec::from_iter(spans).join(","), self.person)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn credit(person: &str, counter: u64, len: u64) -> Credit {
        Credit {
            table: Table { name: TYPISTS, folder: None },
            person: person.into(),
            ids: Span { start: Id { stream: StreamId(7), counter }, len },
        }
    }

    fn write(lines: &mut Vec<TableLine>, credits: &[Credit]) {
        let (remove, add) = changes(lines, credits);
        lines.retain(|it| !remove.contains(&it.text));
        lines.extend(add.into_iter().map(|text| TableLine { author: PeerId::author_of(StreamId(7)), text }));
    }

    #[test]
    fn a_persons_typing_grows_one_line_and_a_retry_adds_nothing() {
        let mut lines = Vec::new();
        write(&mut lines, &[credit("second mate", 5, 1), credit("cook", 6, 2), credit("second mate", 8, 1)]);
        write(&mut lines, &[credit("second mate", 9, 3), credit("second mate", 8, 1)]);
        assert_eq!(Vec::from_iter(lines.iter().map(|it| &*it.text)), ["7 6+2 cook", "7 5+1,2+4 second mate"]);
    }

    #[test]
    fn a_table_stays_bounded_and_keeps_the_newest() {
        let mut lines = Vec::new();
        for round in 0..30 {
            write(&mut lines, &Vec::from_iter((0..4000).map(|it| credit("cook", 2 * (4000 * round + it), 1))));
        }
        assert!(lines.iter().map(|it| it.text.len()).sum::<usize>() < TABLE_BYTES * 11 / 10);
        assert_eq!(Line::parse(lines.last().unwrap()).unwrap().spans.last().unwrap().start.counter, 239_998);
    }

    #[test]
    fn a_line_about_another_peers_edits_or_beyond_all_ids_is_ignored() {
        let (own, other) = (PeerId::author_of(StreamId(7)), PeerId(999));
        for (author, text) in [(other, "7 1+1 cook"), (own, "7 1+18446744073709551615 cook"), (own, "7  cook")] {
            assert!(Line::parse(&TableLine { author, text: text.into() }).is_none(), "{text}");
        }
    }
}
