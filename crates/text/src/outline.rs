//! A document written out as a plain list of pieces.
//!
//! Whatever goes over a whole document at once works on its outline, and needs to know nothing of the layout in memory.
//! Turning an outline back into a document checks all of it.

use crate::document::ExtraDelete;
use crate::fingerprint::Fingerprint;
use crate::pieces::{Piece, Pieces};
use crate::sequence::run::{LIVE, LOWEST, Run};
use crate::sequence::{Sequence, Streams};
use crate::{Document, Error, Id, Span, Version};
use smallvec::SmallVec;
use std::ops::Range;

/// The targets of extra deletes, sorted and cut so that none overlap, each with all of its extra deletes.
type ExtraTargets = Vec<(Span, SmallVec<[Id; 1]>)>;

#[derive(Clone, Default)]
pub struct Outline {
    pub pieces: Pieces,
    pub text: String,
    /// For each stream, in order, the first id that it has not used here.
    pub frontier: Vec<Id>,
    pub clock: u64,
    pub floor: u64,
    pub purged: Fingerprint,
    pub thin: bool,
}

impl Outline {
    /// `pieces` must have the same live text as `document`.
    pub(crate) fn of(document: &Document, pieces: Pieces) -> Outline {
        let frontier = document.sequence.streams.iter().map(|stream| Id { stream: stream.id, counter: stream.next });
        let Document { clock, floor, purged, .. } = *document;
        Outline {
            pieces,
            text: document.text(),
            frontier: frontier.collect(),
            clock,
            floor,
            purged,
            thin: document.is_thin(),
        }
    }

    /// Every character of `version` that it has ever had. That is the same on all replicas which hold `version`,
    /// however much of it each has purged.
    pub fn fingerprint(&self, version: &Version) -> Fingerprint {
        let inside = |Piece { span, .. }| {
            let Range { start, end } = span.counters();
            let ranges = version.ranges(span.start.stream);
            let ranges =
                (ranges.partition_point(|range| range.end <= start)..ranges.len()).map(move |at| ranges[at].clone());
            let parts = ranges.take_while(move |range| range.start < end);
            let parts = parts.map(move |range| range.start.max(start)..range.end.min(end));
            parts.filter(|part| !part.is_empty()).map(move |part| Span::new(span.start.stream, part).into())
        };
        self.purged + self.pieces.iter().flat_map(inside).sum()
    }

    /// Checks everything, since an outline may come from bytes.
    pub fn into_document(self) -> Result<Document, Error> {
        let Outline { pieces, text, frontier, clock, floor, purged, thin } = self;
        let (streams, mut extra_deletes) = (Streams::up_to(&frontier)?, Vec::new());
        let runs = pieces.drain().map(|Piece { span, key, deletes }| {
            extra_deletes.extend(deletes.iter().skip(1).map(|&delete| ExtraDelete { target: span, delete }));
            let deleted_by = deletes.first().map_or(Some(LIVE), |&delete| streams.name(delete))?;
            Some(Run { name: streams.name(span.start)?, len: span.len, key, deleted_by })
        });
        let sequence = Sequence::build(streams.clone(), runs, &text, clock)?;
        extra_deletes.shrink_to_fit();
        Document {
            sequence,
            extra_deletes,
            clock,
            floor,
            purged,
            last_local_key: LOWEST,
            thinned_at: thin.then_some(clock),
        }
        .checked()
    }
}

impl Document {
    /// Its pieces are as long as they can be, and their deletes are sorted.
    pub(crate) fn outline(&self) -> Outline {
        let (extra_targets, mut pieces) = (extra_targets(&self.extra_deletes), Pieces::default());
        self.sequence.for_each_run(|run| {
            for_each_piece_of(&self.sequence.streams, run, &extra_targets, |piece| pieces.push(piece))
        });
        Outline::of(self, pieces)
    }

    /// The same, without ever holding both in full.
    pub(crate) fn into_outline(mut self) -> Outline {
        let (extra_targets, mut outline) = (extra_targets(&self.extra_deletes), Outline::of(&self, Pieces::default()));
        for run in self.sequence.drain_runs() {
            for_each_piece_of(&self.sequence.streams, &run, &extra_targets, |piece| outline.pieces.push(piece));
        }
        outline
    }
}

/// Cuts a run where its deletes differ. Some pieces may be empty.
#[inline]
pub(crate) fn for_each_piece_of(
    streams: &Streams,
    run: &Run,
    extra_targets: &ExtraTargets,
    mut visit: impl FnMut(Piece),
) {
    let deletes = (!run.is_live()).then(|| streams.id(run.deleted_by)).into_iter().collect();
    let mut rest = Piece { span: Span { start: streams.id(run.name), len: run.len }, key: run.key, deletes };
    if !run.is_live() {
        let first = extra_targets.partition_point(|(span, _)| span.end() <= rest.span.start);
        let end = rest.span.end();
        for (span, more) in extra_targets[first..].iter().take_while(|(span, _)| span.start < end) {
            visit(rest.take(span.start.counter.saturating_sub(rest.span.start.counter)));
            let mut piece = rest.take(rest.span.len.min(span.end().counter - rest.span.start.counter));
            piece.deletes.extend_from_slice(more);
            piece.deletes.sort_unstable();
            piece.deletes.dedup();
            visit(piece);
        }
    }
    visit(rest);
}

/// The ids of the visible text, from left to right.
pub(crate) fn live_spans(document: &Document) -> Vec<Span> {
    let mut spans = Vec::new();
    document.sequence.for_each_run(|run| {
        spans.extend(run.is_live().then(|| Span { start: document.sequence.streams.id(run.name), len: run.len }));
    });
    spans
}

pub(crate) fn extra_targets(extra_deletes: &[ExtraDelete]) -> ExtraTargets {
    // A long absence can leave hundreds of thousands. To save memory, their starts and ends are sorted by number: even
    // for a start, and odd for an end.
    let edge = |number: u32| {
        let (ExtraDelete { target, delete }, stops) = (extra_deletes[number as usize / 2], number % 2 == 1);
        (if stops { target.end() } else { target.start }, stops, delete)
    };
    let mut edges: Vec<u32> = (0..2 * extra_deletes.len() as u32).collect();
    edges.sort_unstable_by_key(|&number| edge(number));
    let (mut spans, mut open) = (Vec::new(), SmallVec::<[Id; 1]>::new());
    for [(start, stops, delete), (end, ..)] in edges.array_windows().map(|pair| pair.map(edge)) {
        match open.iter().position(|&other| other == delete) {
            Some(at) if stops => drop(open.swap_remove(at)),
            _ => open.push(delete),
        }
        if start < end && !open.is_empty() {
            if spans.len() == spans.capacity() {
                spans.reserve_exact(1 + extra_deletes.len() / 8);
            }
            spans.push((Span::new(start.stream, start.counter..end.counter), open.clone()));
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamId;
    use std::time::{Duration, Instant};

    /// It takes milliseconds. To go through every hole for each piece would take minutes.
    #[test]
    fn a_fingerprint_of_a_version_full_of_holes_is_not_quadratic() {
        let (mut document, mut version) = (Document::new(), Version::default());
        for line in 0..400_000 {
            let id = Id { stream: StreamId(1), counter: 2 * line };
            document.insert(id, line as usize, "x").unwrap();
            version.insert(id.into());
        }
        let (outline, began) = (document.outline(), Instant::now());
        let all = Version::from_iter([Span::new(StreamId(1), 0..800_000)]);
        assert!(outline.fingerprint(&version) == outline.fingerprint(&all));
        assert!(began.elapsed() < Duration::from_secs(30));
    }
}
