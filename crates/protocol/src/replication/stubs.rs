//! [`Stub`]s on a link, in as few bytes as their hashes allow.

use crate::codec::Malformed;
use crate::first::First;
use crate::stub::{RequestHash, Stub};
use driftline_text::{Id, Span, StreamId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// For the changes that follow, which say the rest: each hash, with how many changes before it have none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StubsAhead(VecDeque<(u32, RequestHash)>);

impl StubsAhead {
    /// For the next change that is read.
    pub fn take(&mut self) -> Option<RequestHash> {
        let (skipped, _) = self.0.front_mut()?;
        match skipped.checked_sub(1) {
            Some(rest) => *skipped = rest,
            None => return self.0.pop_front().map(|(_, request)| request),
        }
        None
    }
}

/// Gathers those for one batch.
#[derive(Clone, Default)]
pub struct StubWriter {
    ahead: StubsAhead,
    skipped: u32,
}

impl StubWriter {
    /// For each change.
    pub fn push(&mut self, stub: Option<RequestHash>) {
        match stub {
            Some(request) => self.ahead.0.push_back((std::mem::take(&mut self.skipped), request)),
            None => self.skipped += 1,
        }
    }

    pub fn bytes(&self) -> usize {
        self.ahead.0.len() * (1 + size_of::<RequestHash>())
    }

    pub fn finish(&mut self) -> Option<StubsAhead> {
        Some(std::mem::take(self).ahead).filter(|ahead| !ahead.0.is_empty())
    }
}

/// Those of one document and one stream: each hash, with the gap before its ids and their number.
#[derive(Serialize, Deserialize)]
pub struct StubRun(StreamId, Vec<(u64, u64, RequestHash)>);

impl StubRun {
    /// `stubs` are in the order of their ids.
    pub fn all_of(stubs: &[Stub]) -> Vec<StubRun> {
        let follows =
            |a: &Stub, b: &Stub| a.ids.0.start.stream == b.ids.0.start.stream && a.ids.0.end() <= b.ids.0.start;
        let run = |stubs: &[Stub]| {
            let mut end = 0;
            let entry = |Stub { ids, request, .. }: &Stub| {
                (ids.0.start.counter - std::mem::replace(&mut end, ids.0.end().counter), ids.0.len, *request)
            };
            StubRun(stubs[0].ids.0.start.stream, stubs.iter().map(entry).collect())
        };
        stubs.chunk_by(follows).map(run).collect()
    }

    pub fn unpack(self, doc: &str) -> Result<Vec<Stub>, Malformed> {
        let (StubRun(stream, entries), mut end) = (self, 0u64);
        let stub = |(gap, len, request): (u64, u64, RequestHash)| {
            let counter = end.checked_add(gap).filter(|_| len > 0)?;
            end = counter.checked_add(len)?;
            Some(Stub::new(doc, request, First(Span { start: Id { stream, counter }, len })))
        };
        entries.into_iter().map(stub).collect::<Option<_>>().ok_or(Malformed)
    }
}
