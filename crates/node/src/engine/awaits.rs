//! The edits that one socket waits for. Those that cannot have come cost nothing, however many pile up in an outage.

use driftline_text::{Span, StreamId};
use std::collections::BTreeMap;
use std::sync::Arc;

struct Await {
    doc: Arc<str>,
    ids: Span,
    tag: u64,
}

#[derive(Default)]
pub struct Awaits {
    /// By the counter that a stream must have reached, and then in the order in which they were asked for.
    streams: BTreeMap<StreamId, BTreeMap<(u64, u64), Await>>,
    len: usize,
    asked: u64,
}

impl Awaits {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn add(&mut self, doc: Arc<str>, ids: Span, tag: u64) {
        let needed = if ids.len == 0 { 0 } else { ids.start.counter.saturating_add(ids.len) };
        self.streams.entry(ids.start.stream).or_default().insert((needed, self.asked), Await { doc, ids, tag });
        (self.len, self.asked) = (self.len + 1, self.asked + 1);
    }

    /// The tags of those that the peer `shows`, in the order asked for. It shows none beyond the `end` of its stream.
    pub fn take_shown(
        &mut self,
        end: impl Fn(StreamId) -> u64,
        shows: impl Fn(&str, Span) -> bool,
    ) -> impl Iterator<Item = u64> {
        let mut shown = Vec::new();
        self.streams.retain(|&stream, awaits| {
            let taken = awaits.extract_if(..=(end(stream), u64::MAX), |_, it| shows(&it.doc, it.ids));
            shown.extend(taken.map(|((_, asked), it)| (asked, it.tag)));
            !awaits.is_empty()
        });
        self.len -= shown.len();
        shown.sort_unstable();
        shown.into_iter().map(|(_, tag)| tag)
    }
}

#[test]
fn only_the_edits_that_may_have_come_are_looked_for() {
    let (mut awaits, looks) = (Awaits::default(), std::cell::Cell::new(0));
    (0..10_000).rev().for_each(|at| awaits.add("log".into(), Span::new(StreamId(at % 2), at..at + 1), at));
    let shows = |_: &str, ids: Span| {
        looks.update(|it| it + 1);
        ids.start.counter != 1
    };
    assert_eq!(Vec::from_iter(awaits.take_shown(|_| 4, shows)), [3, 2, 0]);
    assert_eq!((looks.get(), awaits.len()), (4, 9997));
}
