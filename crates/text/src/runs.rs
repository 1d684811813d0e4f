//! The ids of the visible text, for an editor that keeps its place by them.

use crate::document::FORGOTTEN;
use crate::{Document, Id, Span, Splice, utf8};
use std::ops::Range;

/// Most callers ask about a few words.
const USUAL_RUNS: usize = 32;

impl Document {
    /// The ids of as much of `range` as there is, from left to right, in as few spans as can be.
    pub fn runs(&self, range: Range<usize>) -> Vec<Span> {
        runs_in(self, std::iter::once(range.start.min(self.len())..range.end.min(self.len())))
    }

    /// The ids of the characters that `splices`, which led to this text, have added to it, from left to right.
    pub fn runs_added_by(&self, splices: &[Splice]) -> Vec<Span> {
        runs_in(self, added_by(splices).into_iter())
    }
}

/// The last id that each stream has used on `document`, unless a purge has left nothing of that stream.
pub fn last_ids(document: &Document) -> impl Iterator<Item = Id> {
    // A thin document's stand-ins are nobody's edits.
    let streams = document.sequence.streams.iter().filter(|stream| stream.id != FORGOTTEN.stream);
    streams.map(|stream| Id { stream: stream.id, counter: stream.next - 1 })
}

fn runs_in(document: &Document, ranges: impl Iterator<Item = Range<usize>>) -> Vec<Span> {
    let mut runs = Vec::<Span>::new();
    for range in ranges {
        runs.reserve(range.len().min(USUAL_RUNS));
        document.sequence.for_each_span_in(range, |span| match runs.last_mut() {
            Some(last) if last.end() == span.start => last.len += span.len,
            _ => runs.push(span),
        });
    }
    runs
}

/// Where the text that `splices` inserted stands once all of them are applied, in order.
fn added_by(splices: &[Splice]) -> Vec<Range<usize>> {
    let mut added = Vec::<Range<usize>>::new();
    for Splice { position, deleted, inserted } in splices {
        let (start, len) = (*position, utf8::count(inserted));
        let shifted = |later: usize| later.max(start + deleted) - deleted + len;
        let later = added.split_off(added.partition_point(|range| range.end <= start));
        let cut_short = later.first().map(|range| range.start..start);
        let later = later.iter().map(|range| shifted(range.start)..shifted(range.end));
        let ranges = cut_short.into_iter().chain(std::iter::once(start..start + len)).chain(later);
        added.extend(ranges.filter(|range| !range.is_empty()));
    }
    added
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Id, StreamId};

    const STREAM: StreamId = StreamId(7);

    #[test]
    fn splices_that_overlap_each_other_name_only_the_new_text_that_is_left() {
        let (mut document, mut next) = (Document::new(), Id { stream: STREAM, counter: 0 });
        let splices = [(0, 0, "ice"), (3, 0, " floe"), (0, 0, "🐧 "), (7, 2, "-"), (1, 2, "")]
            .map(|(position, deleted, inserted)| Splice { position, deleted, inserted: inserted.into() });
        for Splice { position, deleted, inserted } in &splices {
            if *deleted > 0 {
                next = document.delete(next, *position, *deleted).unwrap().span().end();
            }
            if !inserted.is_empty() {
                next = document.insert(next, *position, inserted).unwrap().span().end();
            }
        }
        let spans = |ranges: &[Range<u64>]| Vec::from_iter(ranges.iter().map(|range| Span::new(STREAM, range.clone())));
        assert_eq!(document.text(), "🐧ce f-e");
        assert_eq!(document.runs(0..document.len()), spans(&[8..9, 1..5, 11..12, 7..8]));
        assert_eq!(document.runs_added_by(&splices[1..]), spans(&[8..9, 3..5, 11..12, 7..8]));
    }
}
