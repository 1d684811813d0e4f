//! Tells apart those who write through one peer. History keeps only ids, and its reader says whose they are.

use super::record::{Step, Writer};
use driftline_text::{Id, Span};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A number that the reader of a history has given to somebody.
pub type Typist = u32;

/// Who has used which ids, as far as that is known.
#[derive(Clone, Debug, Default)]
pub struct Typists(BTreeMap<Id, (u64, Typist)>);

impl Typists {
    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ids that already have a typist keep that one.
    pub fn add(&mut self, ids: Span, typist: Typist) {
        let mut start = ids.start;
        for (len, known) in self.stretches(ids) {
            if known.is_none() {
                self.0.insert(start, (len, typist));
            }
            start = start.plus(len);
        }
    }

    /// Cuts `ids` where their typist changes, and gives the length of each stretch.
    pub fn stretches(&self, ids: Span) -> Vec<(u64, Option<Typist>)> {
        let before = self.0.range(..ids.start).next_back().filter(|(id, _)| id.stream == ids.start.stream);
        let (mut all, mut at, end) = (Vec::<(u64, Option<Typist>)>::new(), ids.start.counter, ids.end().counter);
        let mut reach = |until: u64, typist| {
            let len = until.min(end).saturating_sub(at);
            at += len;
            match all.last_mut() {
                _ if len == 0 => {}
                Some(last) if last.1 == typist => last.0 += len,
                _ => all.push((len, typist)),
            }
        };
        for (id, &(len, typist)) in before.into_iter().chain(self.0.range(ids.start..ids.end())) {
            reach(id.counter, None);
            reach(id.counter + len, Some(typist));
        }
        reach(end, None);
        all
    }

    /// The step as each typist's part of it, in order. Only an insertion can be cut, so any other of several has none.
    pub(super) fn parts<'a>(&self, step: &'a Step) -> Vec<(Cow<'a, Step>, Option<Typist>)> {
        let Writer::Ids(ids) = step.writer else { return vec![(Cow::Borrowed(step), None)] };
        match &self.stretches(ids)[..] {
            [(_, typist)] => vec![(Cow::Borrowed(step), *typist)],
            stretches if step.deleted.is_empty() && step.inserted.chars().count() as u64 == ids.len => {
                let (mut letters, mut end) = (step.inserted.chars(), step.position);
                let part = |&(len, typist): &(u64, _)| {
                    let (position, inserted) = (end, letters.by_ref().take(len as usize).collect());
                    end += len as usize;
                    (Cow::Owned(Step { writer: step.writer, position, deleted: "".into(), inserted }), typist)
                };
                stretches.iter().map(part).collect()
            }
            _ => vec![(Cow::Borrowed(step), None)],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_protocol::identity::PeerId;
    use driftline_text::StreamId;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn each_id_has_the_typist_that_was_first_given_for_it() {
        let (mut random, mut typists, mut model) = (SmallRng::seed_from_u64(1), Typists::default(), BTreeMap::new());
        for round in 0..600 {
            let start = Id { stream: StreamId(random.random_range(0..3)), counter: random.random_range(0..500) };
            let ids = Span { start, len: random.random_range(0..12) };
            let each = (0..ids.len).map(|at| start.plus(at));
            let found = typists.stretches(ids).into_iter().flat_map(|(len, it)| std::iter::repeat_n(it, len as usize));
            assert!(found.eq(each.clone().map(|id| model.get(&id).copied())));
            typists.add(ids, round % 4);
            each.for_each(|id| _ = model.entry(id).or_insert(round % 4));
        }
    }

    #[test]
    fn the_author_that_earlier_builds_stored_reads_as_a_writer() {
        for author in [None, Some(PeerId(300))] {
            let writer: Writer = postcard::from_bytes(&postcard::to_allocvec(&author).unwrap()).unwrap();
            assert_eq!(writer.author(), author);
        }
    }
}
