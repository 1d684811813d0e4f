//! A document written out as a plain list, in terms that mean the same on every replica.
//!
//! Whatever goes over a whole document at once works on this, and needs to know nothing of the layout.

use crate::atlas::Atlas;
use crate::document::Echo;
use crate::fingerprint::Fingerprint;
use crate::sequence::run::{self, LIVE, LOWEST, Run};
use crate::sequence::{Sequence, Streams};
use crate::{Document, Error, Id, Span, Version};
use smallvec::SmallVec;
use std::ops::Range;

/// A run, with all of its deletes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub span: Span,
    pub key: u64,
    pub deletes: SmallVec<[Id; 1]>,
}

impl Piece {
    pub fn is_live(&self) -> bool {
        self.deletes.is_empty()
    }

    /// How much of the visible text it is.
    pub fn live(&self) -> u64 {
        if self.is_live() { self.span.len } else { 0 }
    }

    /// Takes off its first `len` characters.
    pub fn take(&mut self, len: u64) -> Piece {
        let front = Piece { span: Span { len, ..self.span }, ..self.clone() };
        self.span = Span { start: self.span.start.plus(len), len: self.span.len - len };
        self.key = run::key_at(self.key, len);
        front
    }

    /// Takes off the longest start that is all inside `version` or all outside it, and says whether it is inside.
    pub fn take_alike(&mut self, version: &Version) -> (Piece, bool) {
        let (ranges, counter) = (version.ranges(self.span.start.stream), self.span.start.counter);
        let range = ranges.get(ranges.partition_point(|range| range.end <= counter));
        let inside = range.is_some_and(|range| range.start <= counter);
        let end = range.map_or(u64::MAX, |range| if inside { range.end } else { range.start });
        (self.take(self.span.len.min(end - counter)), inside)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Outline {
    pub pieces: Vec<Piece>,
    pub text: String,
    /// For each stream, in order, the first id that it has not used here.
    pub frontier: Vec<Id>,
    pub clock: u64,
    pub floor: u64,
    pub purged: Fingerprint,
    pub thin: bool,
}

impl Outline {
    /// Appends a piece, as part of the last one if it can be.
    pub fn push(&mut self, piece: Piece) {
        match self.pieces.last_mut() {
            _ if piece.span.len == 0 => {}
            Some(last)
                if last.span.end() == piece.span.start
                    && run::key_at(last.key, last.span.len) == piece.key
                    && last.deletes == piece.deletes =>
            {
                last.span.len += piece.span.len
            }
            _ => self.pieces.push(piece),
        }
    }

    /// Appends a piece whose first character takes over from a barrier that has gone.
    pub fn push_as_barrier(&mut self, mut piece: Piece) {
        self.push(Piece { key: LOWEST, ..piece.take(1) });
        self.push(piece);
    }

    /// Every character of `version` that it has ever had. That is the same on all replicas which hold `version`,
    /// however much of it each has purged.
    pub fn fingerprint(&self, version: &Version) -> Fingerprint {
        let inside = |&Piece { span, .. }: &Piece| {
            let Range { start, end } = span.counters();
            let parts =
                version.ranges(span.start.stream).iter().map(move |range| range.start.max(start)..range.end.min(end));
            parts.filter(|part| !part.is_empty()).map(move |part| Span::new(span.start.stream, part).into())
        };
        self.purged + self.pieces.iter().flat_map(inside).sum()
    }

    /// Checks everything, since an outline may come from bytes.
    pub fn into_document(self) -> Result<Document, Error> {
        let streams = Streams::up_to(&self.frontier)?;
        let name = |id: Id| streams.name(id).ok_or(Error::Corrupt("a stream is unknown"));
        let (mut runs, mut echoes) = (Vec::with_capacity(self.pieces.len()), Vec::new());
        for Piece { span, key, deletes } in self.pieces {
            let deleted_by = deletes.first().map_or(Ok(LIVE), |&delete| name(delete))?;
            runs.push(Run { name: name(span.start)?, len: span.len, key, deleted_by });
            echoes.extend(deletes.iter().skip(1).map(|&delete| Echo { target: span, delete }));
        }
        echoes.shrink_to_fit();
        let Outline { clock, floor, purged, thin, .. } = self;
        let sequence = Sequence::build(streams, runs, &self.text, clock)?;
        Document { sequence, echoes, clock, floor, purged, last_local_key: LOWEST, thin }.checked()
    }
}

impl Document {
    /// Its pieces are as long as they can be, and their deletes are sorted.
    pub(crate) fn outline(&self) -> Outline {
        let streams = &self.sequence.streams;
        let frontier = streams.iter().map(|stream| Id { stream: stream.id, counter: stream.next }).collect();
        let Document { clock, floor, purged, thin, .. } = *self;
        let mut outline = Outline { pieces: Vec::new(), text: self.text(), frontier, clock, floor, purged, thin };
        self.sequence.for_each_run(|run| {
            let deletes = (!run.is_live()).then(|| streams.id(run.deleted_by)).into_iter().collect();
            outline.push(Piece { span: Span { start: streams.id(run.name), len: run.len }, key: run.key, deletes });
        });
        if !self.echoes.is_empty() {
            add_echoes(&mut outline, &self.echoes);
        }
        outline
    }

    /// The ids of the visible text, from left to right.
    pub(crate) fn live_spans(&self) -> Vec<Span> {
        let mut spans = Vec::new();
        self.sequence.for_each_run(|run| {
            spans.extend(run.is_live().then(|| Span { start: self.sequence.streams.id(run.name), len: run.len }));
        });
        spans
    }
}

fn add_echoes(outline: &mut Outline, echoes: &[Echo]) {
    // Counting markers from the left, where each echo starts and where it stops.
    let markers = Atlas::counting(outline.pieces.iter().filter(|piece| !piece.is_live()).map(|piece| piece.span));
    let mut edges = Vec::new();
    for echo in echoes {
        for (part, number) in markers.parts(echo.target) {
            edges.extend([(number, true, echo.delete), (number + part.len, false, echo.delete)]);
        }
    }
    edges.sort_unstable();
    let (mut edges, mut passed, mut sounding) = (edges.into_iter().peekable(), 0, Vec::new());
    for mut piece in std::mem::take(&mut outline.pieces) {
        while !piece.is_live() && piece.span.len > 0 {
            while let Some((_, starts, delete)) = edges.next_if(|&(number, ..)| number == passed) {
                match sounding.iter().position(|&other| other == delete) {
                    Some(at) if !starts => drop(sounding.swap_remove(at)),
                    _ => sounding.push(delete),
                }
            }
            let mut front = piece.take(edges.peek().map_or(u64::MAX, |edge| edge.0 - passed).min(piece.span.len));
            front.deletes.extend_from_slice(&sounding);
            front.deletes.sort_unstable();
            front.deletes.dedup();
            passed += front.span.len;
            outline.push(front);
        }
        outline.push(piece);
    }
}
