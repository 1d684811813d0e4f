//! A table from ids to numbers, for the operations that go over a whole document at once.

use crate::Span;

/// Spans that do not overlap, each with a number for its first id. The number rises with the id.
pub struct SpanMap(Vec<(Span, u64)>);

impl SpanMap {
    pub fn new(mut entries: Vec<(Span, u64)>) -> SpanMap {
        entries.sort_unstable_by_key(|(span, _)| span.start);
        SpanMap(entries)
    }

    /// Numbers the ids of `spans` consecutively from zero.
    pub fn counting(spans: impl Iterator<Item = Span>) -> SpanMap {
        SpanMap::new(spans.scan(0, |next, span| Some((span, std::mem::replace(next, *next + span.len)))).collect())
    }

    /// The parts of `wanted` that it has, in order of id, each with its number.
    pub fn parts(&self, wanted: Span) -> impl Iterator<Item = (Span, u64)> + '_ {
        let first = self.0.partition_point(|(span, _)| span.end() <= wanted.start);
        let overlapping =
            self.0[first..].iter().take_while(move |(span, _)| wanted.len > 0 && span.start < wanted.end());
        overlapping.map(move |&(span, number)| {
            let counters = span.start.counter.max(wanted.start.counter)..span.end().counter.min(wanted.end().counter);
            (Span::new(span.start.stream, counters.clone()), number + (counters.start - span.start.counter))
        })
    }
}
