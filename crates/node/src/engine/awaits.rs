//! The edits that one socket waits for. However many pile up in an outage, only those that may have come are looked for.

use driftline_protocol::{Growth, Inspector};
use driftline_text::{Span, StreamId};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What is asked of the peer: see [`Inspector`].
pub trait Showing {
    type Growth: Copy;
    fn growth(&self, doc: &str) -> Option<Self::Growth>;
    fn has_grown(&self, since: Self::Growth) -> bool;
    fn may_show_up_to(&self, stream: StreamId) -> u64;
    fn shows(&self, doc: &str, ids: Span) -> bool;
}

impl Showing for Inspector<'_> {
    type Growth = Growth;

    fn growth(&self, doc: &str) -> Option<Growth> {
        self.growth(doc)
    }

    fn has_grown(&self, since: Growth) -> bool {
        self.has_grown(since)
    }

    fn may_show_up_to(&self, stream: StreamId) -> u64 {
        self.may_show_up_to(stream)
    }

    fn shows(&self, doc: &str, ids: Span) -> bool {
        self.shows(doc, ids)
    }
}

/// The documents in which to look.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    Grown,
    All,
}

struct Await {
    ids: Span,
    tag: u64,
}

struct InDocument<G> {
    /// None if one has been added since the last look, or the name was unknown then.
    looked_at: Option<G>,
    /// By stream, by the counter that it must have reached, and then in the order in which they were asked for.
    awaits: BTreeMap<(StreamId, u64, u64), Await>,
}

impl<G> InDocument<G> {
    fn stream_after(&self, stream: StreamId) -> Option<StreamId> {
        self.awaits.range((stream, u64::MAX, u64::MAX)..).next().map(|(key, _)| key.0)
    }
}

pub struct Awaits<G> {
    docs: FxHashMap<Arc<str>, InDocument<G>>,
    len: usize,
    asked: u64,
}

impl<G> Default for Awaits<G> {
    fn default() -> Self {
        Awaits { docs: FxHashMap::default(), len: 0, asked: 0 }
    }
}

impl<G: Copy> Awaits<G> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn add(&mut self, doc: Arc<str>, ids: Span, tag: u64) {
        let needed = if ids.len == 0 { 0 } else { ids.start.counter.saturating_add(ids.len) };
        let within = self.docs.entry(doc).or_insert_with(|| InDocument { looked_at: None, awaits: BTreeMap::new() });
        within.looked_at = None;
        within.awaits.insert((ids.start.stream, needed, self.asked), Await { ids, tag });
        (self.len, self.asked) = (self.len + 1, self.asked + 1);
    }

    /// The tags of those that the peer shows, in the order asked for.
    pub fn take_shown(&mut self, peer: &impl Showing<Growth = G>, among: Among) -> impl Iterator<Item = u64> {
        let mut shown = Vec::new();
        self.docs.retain(|doc, within| {
            if among == Among::Grown && within.looked_at.is_some_and(|it| !peer.has_grown(it)) {
                return true;
            }
            within.looked_at = peer.growth(doc);
            let mut next = within.looked_at.and(within.awaits.keys().next()).map(|key| key.0);
            while let Some(stream) = next {
                let may_have_come = (stream, 0, 0)..=(stream, peer.may_show_up_to(stream), u64::MAX);
                let taken = within.awaits.extract_if(may_have_come, |_, it| peer.shows(doc, it.ids));
                shown.extend(taken.map(|((.., asked), it)| (asked, it.tag)));
                next = within.stream_after(stream);
            }
            !within.awaits.is_empty()
        });
        if self.docs.capacity() > 4 * self.docs.len().max(16) {
            self.docs.shrink_to_fit();
        }
        self.len -= shown.len();
        shown.sort_unstable();
        shown.into_iter().map(|(_, tag)| tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// It has the first four edits of each stream, but for those that are number 1. A document is named by its number.
    #[derive(Default)]
    struct Peer {
        growths: [u8; 10],
        streams_asked: Cell<usize>,
        edits_asked: Cell<usize>,
    }

    impl Showing for Peer {
        type Growth = (usize, u8);

        fn growth(&self, doc: &str) -> Option<(usize, u8)> {
            doc.parse().ok().map(|doc| (doc, self.growths[doc]))
        }

        fn has_grown(&self, (doc, count): (usize, u8)) -> bool {
            self.growths[doc] != count
        }

        fn may_show_up_to(&self, _: StreamId) -> u64 {
            self.streams_asked.update(|it| it + 1);
            4
        }

        fn shows(&self, _: &str, ids: Span) -> bool {
            self.edits_asked.update(|it| it + 1);
            ids.start.counter != 1
        }
    }

    #[test]
    fn only_the_edits_that_may_have_come_are_looked_for() {
        let (mut awaits, peer) = (Awaits::default(), Peer::default());
        (0..10_000).rev().for_each(|at| awaits.add("0".into(), Span::new(StreamId(at % 2), at..at + 1), at));
        assert_eq!(Vec::from_iter(awaits.take_shown(&peer, Among::Grown)), [3, 2, 0]);
        assert_eq!((peer.edits_asked.get(), awaits.len()), (4, 9997));
    }

    #[test]
    fn only_the_documents_that_have_grown_are_looked_at() {
        let (mut awaits, mut peer) = (Awaits::default(), Peer::default());
        (0..1000).for_each(|at| awaits.add((at % 10).to_string().into(), Span::new(StreamId(at), 8..9), at));
        let mut look = |peer: &Peer, among| (awaits.take_shown(peer, among).count(), peer.streams_asked.take());
        assert_eq!([look(&peer, Among::Grown), look(&peer, Among::Grown)], [(0, 1000), (0, 0)]);
        peer.growths[3] += 1;
        assert_eq!([look(&peer, Among::Grown), look(&peer, Among::All)], [(0, 100), (0, 1000)]);
        awaits.add("5".into(), Span::new(StreamId(0), 0..1), 7);
        assert_eq!(Vec::from_iter(awaits.take_shown(&peer, Among::Grown)), [7]);
    }
}
