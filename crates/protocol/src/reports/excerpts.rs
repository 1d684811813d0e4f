//! The parts of the [stubs'](super::stubs) slots that are being gone through, so that a look-up seldom reads one.
//!
//! A slot can only be read whole. A backlog asks for its stubs in about the order in which they were filed, but its
//! documents take turns, and each link is at another place. So each of those places has an excerpt, within one budget.

use crate::stub::{DocHash, Stub};
use driftline_text::{Id, Span, Version};
use std::collections::BTreeMap;

/// In all the excerpts together.
const MOST_STUBS: usize = 1 << 16;
/// An excerpt goes once it has been of no use for so many look-ups and new stubs.
const STALE_AFTER: u64 = 1 << 13;

struct Excerpt {
    /// Each with its place in the slot.
    stubs: BTreeMap<Id, (usize, Stub)>,
    /// The slot's other stubs lie in here. So any other id that it does not have has no stub.
    left_out: Version,
    /// That of the last that was asked for.
    place: usize,
    /// How many the slot has.
    end: usize,
    used: u64,
}

impl Excerpt {
    /// Keeps at most so many of `all`, from its place on. They come in the order of their ids.
    fn cut_down(&mut self, most: usize, all: Vec<(usize, Stub)>) {
        let (kept, mut left_out, mut is_apart) = (self.place..self.place + most, Vec::<Span>::new(), true);
        for (place, stub) in all {
            let ids = stub.ids.0;
            match left_out.last_mut().filter(|last| !is_apart && last.start.stream == ids.start.stream) {
                _ if kept.contains(&place) => drop(self.stubs.insert(ids.start, (place, stub))),
                Some(last) => last.len = ids.start.counter + 1 - last.start.counter,
                None => left_out.push(ids.start.into()),
            }
            is_apart = kept.contains(&place);
        }
        self.left_out.merge(&left_out.into());
    }
}

#[derive(Default)]
pub(super) struct Excerpts {
    of_docs: BTreeMap<DocHash, Vec<Excerpt>>,
    len: usize,
    steps: u64,
}

impl Excerpts {
    /// The stub whose ids begin with `id`. `read` gives all of the document's, as they were filed.
    pub fn find(&mut self, doc: DocHash, id: Id, read: impl FnOnce() -> Vec<Stub>) -> Option<Stub> {
        self.step();
        let excerpts = self.of_docs.entry(doc).or_default();
        let known = excerpts.iter().position(|it| it.stubs.contains_key(&id) || !it.left_out.contains(id));
        let excerpt = match known {
            Some(at) => &mut excerpts[at],
            None => {
                let new = excerpts.push_mut(excerpt_from(id, read()));
                self.len += new.stubs.len();
                new
            }
        };
        let found = excerpt.stubs.get(&id).copied();
        (excerpt.used, excerpt.place) = (self.steps, found.map_or(excerpt.place, |(place, _)| place));
        self.keep_within_budget();
        found.map(|(_, stub)| stub)
    }

    /// It has been added to its slot.
    pub fn note_filed(&mut self, stub: Stub) {
        self.step();
        for excerpt in self.of_docs.get_mut(&stub.doc).into_iter().flatten() {
            self.len += usize::from(excerpt.stubs.insert(stub.ids.0.start, (excerpt.end, stub)).is_none());
            excerpt.end += 1;
        }
        self.keep_within_budget();
    }

    /// Its slot has been written anew.
    pub fn forget(&mut self, doc: DocHash) {
        self.len -= self.of_docs.remove(&doc).iter().flatten().map(|it| it.stubs.len()).sum::<usize>();
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.len
    }

    fn step(&mut self) {
        self.steps += 1;
        if self.steps.is_multiple_of(STALE_AFTER) {
            self.of_docs.retain(|_, excerpts| {
                let stale = excerpts.extract_if(.., |it| it.used + STALE_AFTER < self.steps);
                self.len -= stale.map(|it| it.stubs.len()).sum::<usize>();
                !excerpts.is_empty()
            });
        }
    }

    fn keep_within_budget(&mut self) {
        while self.len > MOST_STUBS {
            let largest = self.of_docs.values_mut().flatten().max_by_key(|it| it.stubs.len()).expect("they have stubs");
            let all = Vec::from_iter(std::mem::take(&mut largest.stubs).into_values());
            self.len -= all.len();
            largest.cut_down(all.len() / 2, all);
            self.len += largest.stubs.len();
        }
    }
}

/// It begins at `id`, or else at the next stub of the same stream. A short slot is kept whole.
fn excerpt_from(id: Id, slot: Vec<Stub>) -> Excerpt {
    let (mut all, most) = (Vec::from_iter(slot.into_iter().enumerate()), MOST_STUBS / 2);
    all.sort_by_key(|(_, stub)| stub.ids.0.start);
    let next = all.get(all.partition_point(|(_, stub)| stub.ids.0.start < id));
    let place = next.filter(|_| all.len() > most).map_or(0, |&(place, _)| place);
    let mut excerpt = Excerpt { stubs: BTreeMap::new(), left_out: Version::default(), place, end: all.len(), used: 0 };
    excerpt.cut_down(most, all);
    excerpt
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::first::First;
    use crate::identity::PeerId;
    use crate::stub::RequestHash;

    const PER_DOC: u64 = 50_000;

    /// Three authors take turns, and each leaves an id without a stub after each stub.
    fn stub(doc: u64, number: u64) -> Stub {
        let (name, counter) = (doc.to_string(), 2 * (100 * number + doc));
        let ids = Span::new(PeerId(number as u16 % 3).stream(0), counter..counter + 1);
        Stub::new(&name, RequestHash::of(&name, "", &number), First(ids))
    }

    #[test]
    fn a_backlog_of_documents_in_turns_on_two_links_seldom_reads_a_slot() {
        let slots = Vec::from_iter((0..4).map(|doc| Vec::from_iter((0..PER_DOC).map(|number| stub(doc, number)))));
        let (mut excerpts, mut reads) = (Excerpts::default(), 0);
        for number in (0..PER_DOC).flat_map(|number| [number, (number + PER_DOC / 2) % PER_DOC]) {
            for slot in &slots {
                let stub = slot[number as usize];
                for (id, expected) in [(stub.ids.0.start, Some(stub)), (stub.ids.0.end(), None)] {
                    let read = || {
                        reads += 1;
                        slot.clone()
                    };
                    assert_eq!(excerpts.find(stub.doc, id, read), expected);
                    assert!(excerpts.len() <= MOST_STUBS && reads <= 200, "{reads} reads");
                }
            }
        }
    }

    #[test]
    fn what_is_filed_after_a_slot_was_read_is_found() {
        let (mut excerpts, mut slot) = (Excerpts::default(), Vec::new());
        for stub in (0..3 * PER_DOC).map(|number| stub(0, number)) {
            assert_eq!(excerpts.find(stub.doc, stub.ids.0.start, || slot.clone()), None);
            slot.push(stub);
            excerpts.note_filed(stub);
        }
        assert!(slot.iter().all(|it| excerpts.find(it.doc, it.ids.0.start, || slot.clone()) == Some(*it)));
        assert!(excerpts.len() <= MOST_STUBS);
    }
}
