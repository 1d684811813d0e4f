//! What an editor must do to show another copy of its document.

use crate::outline::live_spans;
use crate::span_map::SpanMap;
use crate::{Document, Id, Span, Splice, utf8};

/// Characters that are visible, and side by side, in both copies.
#[derive(Clone, Copy)]
struct Shared {
    old: u64,
    new: u64,
    len: u64,
}

impl Document {
    /// The splices that turn this text into `newer`'s. Characters are matched by id, so nothing is guessed. Where
    /// some have changed places, the fewest stretches are deleted and inserted again.
    pub fn splices_to(&self, newer: &Document) -> Vec<Splice> {
        let positions = SpanMap::counting(live_spans(self).into_iter());
        let (mut shared, mut start) = (Vec::new(), 0);
        for span in live_spans(newer) {
            let new = |counter| start + (counter - span.start.counter);
            shared.extend(positions.parts(span).map(|(part, old)| Shared {
                old,
                new: new(part.start.counter),
                len: part.len,
            }));
            start += span.len;
        }
        let end = Shared { old: self.len() as u64, new: newer.len() as u64, len: 0 };
        let (text, mut splices) = (newer.text(), Vec::new());
        let (mut rest, mut old, mut new) = (text.as_str(), 0, 0);
        for kept in longest_in_order(&shared).into_iter().chain([end]) {
            let (deleted, inserted) = ((kept.old - old) as usize, utf8::take(&mut rest, kept.new - new));
            if deleted > 0 || !inserted.is_empty() {
                splices.push(Splice { position: new as usize, deleted, inserted: inserted.into() });
            }
            utf8::take(&mut rest, kept.len);
            (old, new) = (kept.old + kept.len, kept.new + kept.len);
        }
        splices
    }

    /// The stretches of live text that `counts`, and of which `other` has not even a marker, in order.
    pub fn missing_from(&self, other: &Document, counts: impl Fn(Id) -> bool) -> Vec<(Span, String)> {
        let mut missing: Vec<(Span, String)> = Vec::new();
        let spans = live_spans(self).into_iter();
        let characters = spans.flat_map(|span| (0..span.len).map(move |offset| span.start.plus(offset)));
        for (id, character) in characters.zip(self.text().chars()) {
            if counts(id) && other.position_of(id).is_none() {
                match missing.last_mut().filter(|(span, _)| span.end() == id) {
                    Some((span, text)) => {
                        span.len += 1;
                        text.push(character);
                    }
                    None => missing.push((id.into(), character.into())),
                }
            }
        }
        missing
    }
}

/// The longest selection whose old positions rise.
fn longest_in_order(shared: &[Shared]) -> Vec<Shared> {
    let (mut ends, mut previous) = (Vec::<usize>::new(), Vec::with_capacity(shared.len()));
    for (index, stretch) in shared.iter().enumerate() {
        let length = ends.partition_point(|&end| shared[end].old < stretch.old);
        previous.push(length.checked_sub(1).map(|shorter| ends[shorter]));
        match ends.get_mut(length) {
            Some(end) => *end = index,
            None => ends.push(index),
        }
    }
    let backwards = std::iter::successors(ends.last().copied(), |&index| previous[index]);
    let mut longest: Vec<Shared> = backwards.map(|index| shared[index]).collect();
    longest.reverse();
    longest
}
