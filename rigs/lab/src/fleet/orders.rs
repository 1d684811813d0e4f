//! No peer changes an order that it has shown without a notice of its own, and each notice is true.

use super::Fleet;
use driftline_protocol::api::{Reordering, SwappedPassage};
use driftline_protocol::naming::is_hidden;
use driftline_text::{Id, Span, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What one peer's present disk last showed of each document, and the notices that it had by then.
#[derive(Default)]
pub(super) struct Orders(BTreeMap<Arc<str>, (Order, Heeded)>);

/// Damage can take notices, and their numbers are then used again.
#[derive(Default)]
struct Heeded {
    /// The peer's start, and the number of its newest notice.
    newest: (u64, u64),
    notices: Vec<Reordering>,
}

impl Orders {
    pub(super) fn last_shown(&self, doc: &str) -> Option<&Order> {
        self.0.get(doc).map(|(order, _)| order)
    }
}

/// Runs of ids, by their first: the length and the position of each.
#[derive(Clone)]
pub(super) struct Order(BTreeMap<Id, (u64, u64)>);

impl Order {
    pub(super) fn of(runs: impl IntoIterator<Item = Span>) -> Order {
        let place = |at: &mut u64, run: Span| Some((run.start, (run.len, std::mem::replace(at, *at + run.len))));
        Order(runs.into_iter().scan(0, place).collect())
    }

    pub(super) fn position(&self, id: Id) -> Option<u64> {
        let (first, &(len, at)) = self.0.range(..=id).next_back()?;
        (id < first.plus(len)).then(|| at + id.counter - first.counter)
    }

    pub(super) fn ids(&self) -> Version {
        self.0.iter().map(|(&start, &(len, _))| Span { start, len }).collect()
    }

    /// The nearest of `ids` on the left of this position.
    pub(super) fn last_before(&self, end: u64, ids: &Version) -> Option<Id> {
        let before = self.0.iter().filter(|(_, (_, at))| *at < end);
        let before = before.map(|(&start, &(len, at))| (at, Span { start, len: len.min(end - at) }));
        let (_, run) = before.filter(|&(_, run)| ids.touches(run)).max_by_key(|&(at, _)| at)?;
        (0..run.len).rev().map(|offset| run.start.plus(offset)).find(|&id| ids.contains(id))
    }

    /// The pairs that stand the other way round in `later`, the earlier left one first. A run's first id stands for it all.
    pub(super) fn turned_pairs(&self, later: &Order) -> Vec<[Id; 2]> {
        let firsts = self.0.keys().chain(later.0.keys().filter(|id| !self.0.contains_key(id)));
        let mut both = Vec::from_iter(firsts.filter_map(|&id| Some((self.position(id)?, later.position(id)?, id))));
        both.sort_unstable();
        if both.is_sorted_by_key(|it| it.1) {
            return Vec::new();
        }
        let pairs = both.iter().enumerate().flat_map(|(at, left)| both[at..].iter().map(move |right| (left, right)));
        pairs.filter(|(left, right)| left.1 > right.1).map(|(left, right)| [left.2, right.2]).collect()
    }

    /// Whether any of the characters `left` stands before `right`.
    pub(super) fn has_in_order(&self, left: Span, right: Id) -> bool {
        let mut places = (0..left.len).filter_map(|offset| self.position(left.start.plus(offset)));
        self.position(right).is_some_and(|right| places.any(|left| left < right))
    }
}

/// The two orders that a notice tells of.
fn told(passages: &[SwappedPassage]) -> [Order; 2] {
    let mut earlier = passages.to_vec();
    earlier.sort_by_key(|passage| passage.was_at);
    [&earlier[..], passages].map(|passages| Order::of(passages.iter().flat_map(|it| it.ids.iter().copied())))
}

/// `notices` are all that came between the two texts.
fn fault(earlier: &Order, notices: &[&[SwappedPassage]], later: &Order) -> Option<String> {
    let steps = Vec::from_iter(notices.iter().map(|passages| told(passages)));
    for (passages, [was, is]) in notices.iter().zip(&steps) {
        let turned = was.turned_pairs(is).concat();
        if passages.is_empty() || passages.iter().flat_map(|it| &it.ids).any(|ids| !turned.contains(&ids.start)) {
            return Some(format!("has a notice of text that kept its order: {passages:?}"));
        }
    }
    let ends = steps.first().map(|[was, _]| (was, earlier)).into_iter().chain(steps.last().map(|[_, is]| (is, later)));
    if let Some(pair) = ends.flat_map(|(told, shown)| told.turned_pairs(shown)).next() {
        return Some(format!("has a notice of an order of {pair:?} that it did not show"));
    }
    let is_told = |&[left, right]: &[Id; 2]| {
        steps.iter().any(|[was, is]| was.has_in_order(left.into(), right) && is.has_in_order(right.into(), left))
    };
    let untold = earlier.turned_pairs(later).into_iter().find(|pair| !is_told(pair))?;
    Some(format!("has changed the order of {untold:?} without a notice"))
}

impl Fleet {
    /// Follows every poll that may have changed the document.
    pub(super) fn check_order(&mut self, peer: usize, doc: &Arc<str>) {
        let machine = &mut self.machines[peer];
        let heeded = machine.orders.0.get(doc).map(|(_, heeded)| heeded.newest);
        let starts = machine.host.starts();
        let seen = machine.host.inspect(|it| {
            let (order, newest) = (
                Order::of(it.peek_ids(doc).ok().filter(|_| !is_hidden(doc))?),
                (starts, it.report_count().newest_reordering),
            );
            Some((order, newest, if heeded == Some(newest) { Vec::new() } else { it.reorderings() }))
        });
        let Some(Some((order, newest, mut notices))) = seen else { return };
        let (earlier, heeded) = machine.orders.0.remove(doc).unzip();
        let mut heeded = Heeded { newest, ..heeded.unwrap_or_default() };
        // An erasure changes a notice's excerpts, which does not make it a new one.
        notices.iter_mut().flat_map(|it| it.passages.iter_mut().flatten()).for_each(|it| it.excerpt.clear());
        notices.retain(|it| !heeded.notices.contains(it) && it.doc.as_deref().is_none_or(|name| name == &**doc));
        if let Some(earlier) = &earlier {
            let fault = match notices.iter().map(|it| it.passages.as_deref()).collect::<Option<Vec<_>>>() {
                Some(swaps) => fault(earlier, &swaps, &order),
                None => (!machine.is_damaged).then(|| "calls its order a guess, with no damage".into()),
            };
            fault.into_iter().for_each(|fault| machine.host.record.fail(self.now, format!("in {doc} {fault}")));
        }
        heeded.notices.extend(notices);
        machine.ever_shown.note(doc, &order.ids());
        machine.orders.0.insert(doc.clone(), (order, heeded));
    }

    pub fn reorderings(&mut self, peer: usize) -> Vec<Reordering> {
        self.inspect(peer, |inspector| inspector.reorderings()).unwrap_or_default()
    }

    /// The passages of each of its notices, in their new order. A guess has none.
    pub fn swaps(&mut self, peer: usize) -> Vec<Vec<String>> {
        let texts = |notice: Reordering| notice.passages.into_iter().flatten().map(|it| it.excerpt).collect();
        self.reorderings(peer).into_iter().map(texts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::StreamId;

    #[test]
    fn a_swap_needs_a_notice_and_a_notice_needs_a_swap() {
        let [a, b, c] = [0, 1, 2].map(|at| Span::new(StreamId(1), at..at + 1));
        let passage = |ids: Span| SwappedPassage { ids: vec![ids], was_at: ids.start.counter, excerpt: String::new() };
        let passes = |notices: &[&[SwappedPassage]], later| {
            fault(&Order::of([Span { len: 3, ..a }]), notices, &Order::of(later)).is_none()
        };
        assert!(passes(&[], [a, b, c]) && passes(&[&[b, a].map(passage)], [b, a, c]));
        assert!(!passes(&[], [b, a, c]));
        assert!(!passes(&[&[b, a].map(passage)], [a, b, c]));
        assert!(!passes(&[&[b, a].map(passage)], [b, c, a]));
        assert!(!passes(&[&[b, a, c].map(passage)], [b, a, c]));
    }
}
